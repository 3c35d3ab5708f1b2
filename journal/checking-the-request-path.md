# Checking the request path

*What this entry leaves open was taken up later: [slow standbys](stranded-slot.md), [the old table](bugs/a-former-table-hid-synced-values.md), [starting over twice](bugs/starting-over-twice.md),
[uncounted connections](bugs/a-clients-watches-filled-memory.md) and [the missing tests](checks-put-back.md) are fixed. `soak/4`, with four faults, [can still stall](stranded-slot.md#what-still-stalls).*

An independent check of [writes that are sent again](../docs/architecture.md#a-failover), [the cache](cache.md) and [the write path](write-path.md).
[verify/PROMISES.md](../verify/PROMISES.md#the-request-path) lists the promises.

    cd verify && go run ./campaign -only ^crowd          # and any round with -cache 64KiB

## What the old campaign could not see

Its fifteen clients never fill a connection, make a thread busy, or miss a cache of 1 GiB. So the new rounds add a crowd: 2,500 callers on one connection
to each keeper, in bursts, over an archive nine times the cache, with the page cache emptied twice a second. One call in twenty is given up early.
Every write also creates a key of its own, whose version says how often it was applied.

Both can see a write that is applied twice. We built a keeper that forgets a receipt unless it has a reply. It failed `crowd-outcomes/0`
("applied 2 times") and all three rounds of `leader-and-two`.

## What failed

**A client that hung took 128 MiB.** A response of up to 64 KiB was handed to HTTP/2 and no longer counted, which mattered little
while a connection had 256 calls. With 2,048, eight such clients took the leader to 1,139 MiB. Now a response over 16 KiB holds some of its connection's
room until its last byte is written, and the peak is 289 (`TestUnreadResponsesDoNotPileUp`). Only the stock client's behaviour was tried.

**A leader with two slow standbys, lost together with two acceptors, stops the log until one of the three is back.** That happened in four rounds of four across
the WAN, with each connection to a standby held to 256 KiB/s. `inspect` showed the same each time: the last slots were on one or two of the surviving acceptors.
The leader had gone on alone, so no standby had them. Three crashes are more than P5 covers, so the round was relaxed. [That was undone](loosened-tests.md), and it still fails.
But one acceptor is enough, and [that is a breach of P5](keepers-copies.md#what-is-left). It has a failing test, and no cure yet.

One more round was wrong at first: it waited for a deleted record to be erased while 128 MiB of history still held it. With short history, that wait ended.

## The long runs

All at 6c23036, on 37 VMs.

| | size | failed |
|---|---|--:|
| simulator | 250,000 seeds in each of four modes | 7 |
| mutants | 219 | 2 survived, and 2 did not compile |
| crowds | 20 rounds, 176 faults, 7.3 million requests | 0 |
| steps of a move | 74 rounds, 1,056 faults at a step, half with `-cache 64KiB` | 0 |
| values | 67 rounds in each sharing mode, once with the tiny cache | 2 |
| the other rounds, with liars | 33 in each mode, once with the tiny cache; 1,247 faults | 1 |
| four shards | 51 rounds, 910 faults | 0 |

| what happened | cause | fix |
|---|---|---|
| **A watcher got 45 revisions twice** (`values-overload/0`). | It read one page at the leader, and the next, empty, at its own keeper, which was behind. It went on from the last page. | From the furthest. A build that noted the case met it once in 48 more rounds, and all passed. |
| **An acceptor lost a synced fragment in a power cut** (seed 243801). | Serial numbers come round after a restart. An old value file, recycled as a segment and then as a value file with its old number, still ended in a valid table. | A table must agree with the file's first frame. |
| A keeper that lost one empty marker file started over (26016, 186363). | It checked values from slot 0, across a hole that a power cut had left below the trim point. | It looks only past such holes. |
| Jobs piled up on a stalled disk (66743, 70930, 209607). | Each short term added some twenty challenges. | None while an earlier term's jobs are out. Only the seeds test this. |
| Acceptors never seemed whole (245208). | The simulator counted the shares of one fetch, and this log was longer. | It fetches on. |
| Two mutants survived. | The scripts that had caught them no longer did. | Unit tests. `slow-while-leaderless` now removes the pause inside `Progress`, so the keeper's call of it has no mutant. |
| No service with the leader, the other site's standby and two acceptors cut off (`soak/4`). | A slot was on two of the five acceptors left, and the third keeper had no copy. | **None.** Four faults are beyond P5, but the round requires service, and is unchanged. |
| A wiped standby started over twice within 0.3 s (`values-overload/5`). | Probably it changed its upstream, and only the first had kept the trimmed log for it. Not confirmed. | **None.** |

The table's fix is not the root's. An old table whose first value has the very address and length of the new file's would still pass, and so would old frames beyond the new ones.
A salt that is never used twice would end both, and needs a change of format.

After the fixes, at the code of f948414, the seven seeds passed. So did 115,000 seeds in all four modes, all 67 rounds of values, 6 crowds and 12 other rounds.
The million, the moves and the shards were not run again, and of the mutants only the six that are new or changed.

## Seen in the code, and not tried

- A write that has stepped aside is refused after a quarter of `request_timeout`, even while its rehearsal runs. On a very slow disk a large one may need a second try. (A costly one [now has half](bugs/a-rehearsal-that-ran-out-of-time.md).)
- Memory is bounded for each connection, but the connections of a client with rights are not counted.
- A keeper with no seat in a shard sends no write again, so its clients get an unknown outcome when the keeper that it forwards to dies.

