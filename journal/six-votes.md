# Six votes in place of a second round

Leaders [no longer secure slots in this way](bugs/a-site-and-one-more-acceptor.md). Recovery still handles those of release 0.2.0, and the standbys still race.

## The problem

A slot commits only once it is [secured](stranded-slot.md), and only the other site's standby could do that in one round. With `keeper-b1` dead or starved,
the median at the peak went from 36 ms to 55 or more. No quorum stood in for that one machine.

## The options

The floors are for the `larkspur` delays with `keeper-b1` away. Acceptors 1 to 7 are 0, 2, 10, 10, 20, 20 and 35 ms from the leader, and a healthy floor is 22 ms. Only the last was built.

| a slot commits once | floor | why not |
|---|--:|---|
| Five have its shares, and then five have stored that they do | 40 | That is what we had. It stays, as the last resort. |
| The leader, any standby and three acceptors outside its site have it, and then five have stored that | 30 | It needs no change to recovery. But it keeps the second round, with a write of each hard state, and takes 40 ms without site-b. |
| The other site's acceptor holds a whole copy | 22 | An acceptor would store what rebuilds a record, and needs a second kind of log. |
| The neighbour has it, and five acceptors *outside the site* vote | 20 | Recovery must know which were inside, so the watermarks must name them. In the model, acceptors cease to be interchangeable. |
| Six vote, with no watermark at all | 20 | Every slot of a lone leader might then have committed. Two silent acceptors would stall recovery again. |
| **The neighbour has it, and any six vote** | 20 | Chosen. It needs no zones inside `paxos`. |

## Why six are enough

The stall that securing prevents is a slot with two holders in reach, one acceptor down, and two denials doubted. That makes five possible votes, and too few shares.
If the slot needed six votes, the same count rules it out. With three holders it is rebuilt. So with at most one acceptor down, nobody needs a copy.

| lost or lying | what ends recovery of a locally secured slot |
|---|---|
| The leader and any one or two acceptors, or two liars beside a dead leader | The neighbour's copy |
| The leader and its neighbour, or their whole site | The count |
| Their site **and** a further acceptor | Nothing, if the slot has one or two holders in reach and the third keeper never got it. It waits for one of the four, or for `declare-lost`. |

The last row is the price. It is beyond the promises, and loses nothing, but before this change it did not wait. So a slot is left local only while the other site's standby lags.

`Secured` has two ends. Slots below `firm_end` commit on five votes, each of which has *stored* that end. Those up to `end` commit on six. If five stored that a slot is firm, an honest
witness shows it, and recovery counts against five. If no witness shows it, only six can have committed the slot. Three more rules follow:

- A new term's watermarks void the last term's, so it inherits `firm_end`.
- It must not call the other recovered slots firm, as it used to. The new leader is usually the neighbour, and the site may be lost just as it opens.
- With more than two disks wiped, every slot counts as firm.

A zone with two acceptors would need seven votes, so there a neighbour's copy secures nothing. The two ends are encoded as one integer, whose bytes are those of the old field when they are equal. So stored watermarks still verify.

## Who is sent the entries

The leader sends each entry to one standby, which feeds the other. A backup was passed over only once it was 50 ms late, and never for a slow disk alone.

| option | |
|---|---|
| Always send to both | The simplest. But a leader that takes all clients' writes would send 4.3 bytes for each, where it sends 3.3. |
| Switch to the neighbour after 10 ms | No more bytes. But with a provider down there is no sixth vote, so each hiccup of `keeper-b1` would cost seconds of two rounds at 35 ms. |
| **Send to both, from a lag of 10 ms until 3.5 s after the last** | Chosen. If the second standby lags too for 50 ms, the queue is on the leader's link, and the race pauses for 3.5 s. |

These were weighed on paper. In the simulator, without the race, writes beside a failing standby exceed one round by more than 10 ms (the mutant `never-race`).

## Measured

`scripts/degraded --dir /dev/shm --records 50000 --seconds 4` on a quiet 32-core VM: 40,000 writes/s of 8 KiB, at the keepers that are well. a9aa1c30 and 78a8a14c ran in turn, before keepers spread their own values.
Cells list each run. No request failed, no answer was wrong, and the leader never changed. The first second after each fault is left out.

| | median before | median after | p99 before | p99 after |
|---|---|---|---|---|
| All well | 34.9, 36.4, 36.2 | 35.7, 34.8, 35.5 | 61, 77, 72 | 64, 79, 76 |
| `keeper-b1` dead | 54.2, 56.6, 55.7 | **34.4, 32.5, 33.7** | 66, 80, 76 | 64, 110, 62 |
| `keeper-b1` starved | 62.2, 58.0, 112.4 | **35.0, 34.2, 34.8** | 774, 80, 817 | 50, 47, 48 |
| `keeper-a2` starved | | 37.2, 36.4, 36.5 | | 67, 56, 65 |
| `acceptor-5` frozen | | 37.3, 36.6, 36.7 | | 53, 52, 49 |
| site-b dead | | 49.9, 49.9, 49.5 | | 60, 59, 60 |
| provider-a dead | | 87.5, 52.6, 51.5 | | 268, 66, 65 |
| Both standbys dead | | 53.4, 54.8, 52.1 | | 65, 69, 67 |

With `keeper-b1` dead the gain is that of the six votes alone, since the neighbour was already the backup. With it starved it takes both changes.

One machine now raises the median by 2 ms at most, where 12 were allowed. **A p99 of 60 ms is not shown:** five of twelve runs with one fault missed it, but so did all three with none.
Those came first, just after the load, which may be why. With two down, eight runs of nine were within 75 ms. The ninth began with a backlog, just after site-b had been restarted; we did not find its cause.
A starved or frozen *leader* was not measured here.

## The healthy median

It is still 35 ms, against an aim of 28. Two things were tried, in the same runs.

- `batch_interval = "1500us"` on a9aa1c30: medians of 34.2, 33.9 and 33.6, but p99 of 133, 82 and 87. That is 2 ms off the median for a worse tail, so the default stays at 3 ms.
- Never waiting for the other site is what the row for a dead `keeper-b1` does: about 2 ms, of which part is that no client calls that keeper. It would need a second copy of every entry, and the price above for every slot.

## Checks

The model has `--local-terms N`, in which a neighbour has each slot first, and two new properties. A committed slot is firm on a quorum's disks, or is on one disk more.
And with one acceptor down, recovery needs no copy in a leader's zone. `--without extra-vote` loses a slot, and `--without zones` stalls. Nothing was broken in these, each with a successor tried from every state:

| flags | states |
|---|--:|
| *seven* `--liars 2 --terms 1 --local-terms 1` | 372 |
| `--local-terms 1 --aided` | 204,607 |
| `--wipes 2 --terms 3 --writes 2 --aided --walks 3000` | walks |

*Seven* `--liars 2 --local-terms 1`, with two overlapping terms, had not ended after half an hour of CPU. It stops at the first failure.

The simulator's seeds were a mix: about 60% with liars, and 5% with moves. None lost a write or gave a wrong answer. Four of the first 73,000 failed in other ways, which are [below](#wrong-guesses-and-what-the-seeds-found).
The next 59,000 passed.

An independent reading could not lose a write, and found one stall. A leader that learned of a commit after its opening had left never said that the slot was firm, and so needed six acceptors to establish its term.

## Wrong guesses, and what the seeds found

- **The model at first never committed a slot on six local votes.** It sends shares one at a time, so the sixth always carried the word that five had theirs. A property that must be *reached* showed that.
  Its cure then made up watermarks that no leader could sign, and one walk in 3,000 stalled on those.
- **Recovery took the highest watermarks by `end` first.** The model's liars may show any pair of ends that a term passed through, and with a higher `end` they hid a higher `firm_end`. Two walks lost a slot that way.
  A real leader signs no such pair, since both ends only rise. Recovery now takes each end by itself, and does not rest on that.
- **No random seed had zones.** Only a few scripts did. Three in four now have a site, and about a third commit a local slot.
- **A fed standby could fall behind for good** with tiny files. While there is log to trim, a write takes one step, and each step waited 20 ms to gather anew. One seed was traced to this, and two more looked the same.
- **A newcomer was named for a forgery.** Relayed scores were kept by position, and verified after the position had changed hands.
- **Two scripts passed by luck.** All use one seed, and any change gives them other luck. With `STORY_SEED` from 0 to 15, one failed 12 times and the other 11. The second counted the bytes of a refill after a read had fetched the same values again.
  It now counts before the read, and still fails for one of the 16. The other scripts have not been surveyed.

## A cheaper seed

100 seeds with liars took 12.1 s of CPU in an incremental build, and take 9.0 s with `--profile search` and members whose zones and addresses are not empty. A tenth of the time was `memcmp` on those empty strings.
The two were not timed apart. The rest of the profile is flat.
