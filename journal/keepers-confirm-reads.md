# Keepers confirm reads

**Problem.** Each read waited for a round to the fifth acceptor: 25 ms with the `larkspur` delays, where keepers are 2 ms apart. Real users make three reads for each write.

**Decision.** Keepers vouch for the leader's ballot among themselves, and the acceptors' round stays as the other way.
[The rule](../docs/architecture/requests.md#keepers-confirm-reads) and [its one exception](../docs/threat-model.md#when-a-read-could-be-stale) are in the manual.

## What it gains

On a crowded machine (load near 100 on 32 cores, the cluster and the generator on three of them), 200 requests a second, 8 KiB, one program before and after `blindlog upgrade`:

| | median | p90 | p99 |
|---|---|---|---|
| Acceptors confirm | 23.3 ms | 26.1 | 30.1 |
| Keepers confirm | 5.0 ms | 10.4 | 17.4 |

A later run, with `confirm_reads` turned off and on again by `apply`, had medians of 9.7, 29.0 and 6.0 ms. No quiet machine was used.

The floor is the 2 ms between the sites. In the simulator, with acceptors 20 ms away, no read takes 6 ms, and a failover is within 10 ms of one without witnesses.

It costs two small messages to each other keeper for each ask, and two for each lease every 50 ms. The acceptors' rounds are not spared, so one slow keeper costs a read no more than before.

## Choices

| question | chosen | instead of | why |
|---|---|---|---|
| Where are witnesses named? | In the opening, with a count of their changes that adds to its rank | In the membership | A new version of that restarts a campaign that has not heard of it, makes spread values take fresh keys, and shows in `status` |
| How is that encoded? | Behind a ballot that no term can have | A new field | Stored openings are signed, so their bytes must stay |
| When is a fence raised? | Once a quorum has promised | At the campaign's start | A vain campaign then fences nobody, so no keeper needs a new id after one. The fences travel during phase 1's second round |
| Who times the lease? | Each witness, from its own ask | The leader, from the start of a round | It is one mechanism for all three, and the exception needs three slow clocks in place of one |
| What does a term's first opening name? | Nobody | The keepers that it hears | A candidate's store may be too old to tell whether `confirm_reads` is off |
| A keeper falls silent | It stays named | A new opening | That holds up commits for a round trip, just when a standby is lost. The price is a wait of 0.4 s if the leader dies too |
| A keeper restarts | A new opening, at most every 350 ms | Keeping the old names | The leader's death would then find one witness only, and wait |
| Under three keepers | No witnesses | One fence | The leader's death alone would cost the wait, or else one cloned standby would give a stale read |

The driver read its clock before it took in its mail. A pause between the two would have shortened a candidate's wait and lengthened a lease, with no wrong clock at all. It now reads the clock again, and that clock counts suspension.

## Checks

| check | covers | leaves out |
|---|---|---|
| `model --namings` | The real leader and acceptors: every later term fences the witnesses that are in use. A search with a liar, and walks with moves, old disks and two liars of seven | Time, twins |
| `model/tests/witnesses.rs` | The real witness, tally and fencing: restarts, joining and leaving keepers, twins, a false `--old-is-dead`, clones, stopped clocks, and a candidate's clock at twice the speed | Acceptors, which are one register there |
| The simulator's seeds | Four in five name witnesses. The oracle also checks that those in use are established, and are all the keepers | Twins |
| `story/reads.rs` | Twins, a leader that never hears of its successor, slow clocks, late leases, and the failover's time | A twin that reaches some keepers |

Both find the accepted exception. The second also finds a stale read if two standbys are cloned with their memory, which the threat model already forbids for the sake of keys.
Three terms, two starts and two changes with stopped clocks were searched once: 34 million states, none stale. The same size with twins and a clone did not end in five minutes.
The 13 mutants of `mutants/witnesses.toml` were built into one program behind a switch, and each was caught by the test that it names.
The first twin stories missed two of them: the twin was so far from the acceptors that the leases ran out anyway, and it told the others of its term by gossip.

**A wrong guess:** that witnesses by name would be unsafe after a restart. A restarted keeper has no lease, and gets none from a deposed leader. The random ids matter only against twins.

## Watches and waiters

- Watches that had arrived together each took a read. Those from now on share one, if their requests were there before it began (`watch/backlog.rs`). 500 now take as long as 7 reads.
- Each waiter for a lock sorted the queue every 2 s. It now sleeps on its own key, the one ahead and its rights. Its check for being cut off falls on a grid of 100 ms, so that waiters share that read. 2,000 idle waiters cost 0.05 cores.
