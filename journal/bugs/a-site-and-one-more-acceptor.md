# K136: the log waited after the loss of a site and one more acceptor

**Who found it.** It was the known price of [six votes](../six-votes.md#why-six-are-enough). An independent check of the admitted faults showed it on real processes, and that 0.1.0 served there.

**How it showed.** The other site's standby lagged while a put reached four acceptors. The leader's site and one more acceptor were then lost. One keeper and five acceptors served nothing until one of the four machines was back,
or the operator ran `declare-lost`. The put was never acknowledged, and nothing was lost.

**Cause.** The neighbour's copy secured the slot locally, so its shares carried that watermark. Two holders, two silent acceptors and two doubted denials make six possible votes. Two shares rebuild nothing.

**Fix.** Only a copy in another zone secures a slot (`term/backup.rs`). While that standby lags, five acceptors secure it in a second round, as in 0.1.0.
A secured slot thus has a copy outside the site, or three shares after any two losses. Any other slot is free. No message or format changed, and the fix holds for each term that this release leads.

**Tests.** `the_leaders_site_and_one_more_acceptor_are_lost_while_its_neighbour_is_the_backup` in the simulator, with the mutant `neighbour-secures-locally`.
A random seed that loses the leader's site now loses acceptors with it, up to the budget. With local securing put back, seed 797 stalled there.
The two stories in `story/latency.rs` that demanded one round beside a failing standby now demand two.

## What it costs

The median write at 200 requests a second, with the `larkspur` delays, in ms. The two builds ran in turn on four cores of a busy 32-core VM:

    scripts/measure --dir /dev/shm --wan --rates 200 --down keeper-b1 -- --duration 5s --warm-up 1s --connections 10

| | before | after |
|---|---|---|
| All well | 26.4, 25.5, 25.5 | 26.6, 25.6, 25.7 |
| `keeper-b1` down | 23.7, 22.5, 22.5 | **48.5, 47.3, 47.4** |

With it down, p99 went from 27 to 32 ms to 61 to 65, and each acceptor writes its hard state for the second round. Reads are as they were. The peak was not measured again: before six votes its median was 55 ms, against 34.

## What was kept, and left out

- **Both ends of `Secured`, and the count of six.** 0.2.0 leads beside this release, and stored watermarks may name local slots. A slot that 0.2.0 left local can stall as before, until it commits.
- **The race between the standbys.** We expected it to be dead. But shares wait until some standby holds their entry, so without it the first writes beside a dead standby take 78 ms in the simulator, not 61.
- **No wait of an opening for a copy in another zone.** The design had one. But every slot that a term recovers was secured by an earlier one, and so already has its copy or its shares, unless 0.2.0 secured it.
- **No seventh vote for a local slot.** Its floor is the farthest acceptor's 35 ms, against 40 for the second round, and it would need a third kind of watermark.

## Checks

The rules in `paxos` that the model runs did not change, and it broke nothing. *Seven* stands for `--acceptors 7 --threshold 3 --prepare-quorum 5 --accept-quorum 5`.

| flags | states |
|---|--:|
| *seven* `--liars 2` | 978,818 |
| *seven* `--liars 2 --terms 1 --lone-terms 1` | 203 |
| *seven* `--liars 2 --terms 1 --local-terms 1` | 372 |

The simulator ran on 4e48fbc8 with this fix and [CO2's](few-large-slots-were-recovered-whole.md), from seed 1,000,000 in runs of 250. 807 runs passed, which is 201,750 seeds: 62% with liars, 5% with moves and 5% with ids.
Five runs stopped at a seed that failed. None lost a write, gave a wrong answer, or stalled in recovery.

| seed | what failed | why |
|---|---|---|
| 1040426 `--seating moving --liars`, 1201976 `--liars` | Reads, after the loss of every keeper | [A page waited for dead values](a-page-that-waited-for-dead-values.md). Both pass with that fix, which the other seeds ran without. |
| 1001356 `--liars --second-life` | A liar was not named | Its disk failed just after the one honest promise that the story gives it, and the next left it out of replication. It fails on 4e48fbc8 too. |
| 1036474 `--liars` | The same | It was challenged for only five shares, at the pace of an overload, in a log so short that each was soon trimmed. It fails on 4e48fbc8 too. |
| 1080270 `--seating moving --liars` | A move did not end | By reading the trace: a dead keeper was dropped just as the move was taken back, and the story's operator never started it again. |
