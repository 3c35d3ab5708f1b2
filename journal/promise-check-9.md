# The ninth check

An independent check of the build that CI refused (357269ab) and of its repairs. The tester wrote none of the product's code.
It ran on four cores of a machine with a load average of 60 to 230.

**No write was lost or doubled, and no answer was wrong. The campaign had a gap, which is closed.**

## The 36 writes of unknown outcome

They were no such thing. With `-ids` a round already failed if a write was left unanswered, and `stuck-shard/0` had passed. The only other way into that column was ALREADY_EXISTS:
the write was carried out, but the records in its first answer had left the history. A trial keeps 256 KiB of it.

**But the checker took such a write for one that may never have happened, so its loss would have passed.** That also holds for the runs of [the eighth check](promise-check-8.md).
Since 8565a90e it must have happened before the answer came, at the revision and with the comparison's result that the error gives. Five planted histories show that this can fail.
The table counts these under `answer gone`. What is still not checked of them: that their revisions follow time across folders, since an error names no shard.

| round, with `-ids`, at 357269ab | seed | faults | requests | unknown | answer gone | seconds | core-seconds |
|---|--:|--:|--:|--:|--:|--:|--:|
| `stuck-shard/0`, four shards | 82 | 10 | 80,894 | 0 | 17 | 361 | 1,292 |
| The same, with its waits timed | 82 | 10 | 79,950 | 0 | 21 | 360 | 1,306 |
| `beyond-budget/0` | 91 | 15 | 10,502 | 0 | 0 | 66 | 70 |
| `leader-and-two/0` | 91 | 15 | 27,156 | 0 | 8 | 69 | 130 |
| `soak/0` | 91 | 45 | 33,581 | 0 | 6 | 93 | 162 |
| `soak/0`, four shards | 92 | 34 | 73,429 | 0 | 6 | 264 | 595 |

All passed. Only the recorded load's writes carry ids. A crowd's do not, so the `crowd-*` rounds still count some as unknown, and judge those by their marks.

## Why `stuck-shard/0` failed twice

It starved. The round runs 20 nodes with four shards, and floods one shard with up to 1,800 calls, most of 32 KiB. Beside that, each keeper must give 200 answers in a row within 90 s, or one in 450 ms.
When it failed, a write took 605 ms before any fault or flood. Alone on four cores it kept them 94% busy, and a write took 11 to 95 ms before the flood:

| the stuck shard lacks | seconds for the slowest 200 answers, of 90 |
|---|---|
| Its keepers | 6, 6 and 11 |
| Three acceptors | 10, and then 41 to 54 in the other five |

So it needs four cores of its own, and by these figures fails with half that. The test is unchanged. We did not separate the flood's use of the cores from its waiting in the same connection, which takes more cores.

## Changes to tests

| commit | change | verdict |
|---|---|---|
| 1f0f3cc6 | The assertion that a watch from revision -1 is refused is gone. | Right. It came with the behaviour, which was never released and is taken back. `TestAPythonWatchThatCannotGoOnEndsItsCall` still requires that one from -5 is told of a compaction. The test's name still claimed it, and is corrected. |
| | The simulator allowed a second effect under a slow clock. | **Looser.** Undone by 1c461c77, which fixed the system. |
| 86dce69b, 51ec68f4 | Unused imports, and conflict markers in a script | No assertion changed. |
| b2af941a | A longer message in the oracle | As strict. The fix of `inspect` has no test that reaches it on purpose. |
| e8a3add3 | Two more assertions and a mutant | Stricter, and ten runs of ten passed. Leaving out a partial erasure has no test. |
| fa9e7611 | Swaps in `verify/traffic` | Stricter. A swap that passes or fails without cause is caught, and the old rules stand. |
| 9ad61787 | The audit's planted fragment | Right, see below. |
| e5785b43 | A scenario may run `declare-lost`. | As strict. It does so only if the acceptors' logs prove the doubt. |
| 1c461c77 | One test of forgotten ids became five. | As strict. Each assertion has a successor. |

## Tests that fail by chance

The audit planted a fragment whose last byte was 1. Once in 256 that was the real fragment, which the check rightly counts once. Four tests do this, so 1.6% of all runs failed.

We read the audit, and searched the other Rust and Go tests for unseeded randomness, and found no second one:

- Stored bytes are spoiled with XOR, so they always change.
- What must be absent from random bytes has six bytes or more. The exception is `old` in a test of `segments`, at about one run in 100,000.
- The limits on chi-square are passed less than once in 10^12.
- Each cluster has a random shard key. Tests that need every shard probe for it, or use at least 32 partitions. Two tests of leases have 6 and 8. With all keys in one shard each passed 12 runs of 12.
- The audit plants its leaks in a dealing that a hash table picks. In four runs, each of the 41 candidates would have served.
- Sixteen quick Rust suites passed 36 times each. That is too few to show a fault of one in some hundreds.

## The new rule for request ids

We read [the rule](request-ids-and-clocks.md) before it landed. No leader's clock can have a UUIDv7 applied twice: a page leaves only into the forgotten times, and those only widen.
While the leader's clock is right, no client can put the present among them.

| found by reading | outcome |
|---|---|
| A UUIDv7 from a client whose clock was never set counted as an id without a time, and could be applied twice. | Fixed in 0baeca22. Dates from 2100 on are a stated limit. |
| Ids from ahead are kept for a day, so the 256 KiB that a full disk allows could grow to 33 MB. | Fixed in 0baeca22. |
| Three ids from years ago can hold all the gaps. If a leader and a client are then far ahead together, every UUIDv7 is refused until that time. | **Open,** and stated. Other ids work. |
| A leader whose clock is over 11 minutes behind forgets nothing, refuses UUIDv7s once half the room is used, and keeps the lead. That is new. | **Open,** and stated. |

No scenario lasts the eleven minutes after which ids are forgotten, so we ran that once on real processes, at 0baeca22. Five clocks made 100 ids each, and all were sent again at each step.
Meanwhile new ids kept coming, from four minutes behind to 23 hours ahead, and none was refused. In the end each of 19,802 keys had been written once.

| ids sent again | right, 4 minutes behind, or from 1970 | 10 minutes or an hour ahead |
|---|---|---|
| After a failover, at 9:54 | The first answer | The first answer |
| At 12:02, and after another failover, a restart of all nodes and a rebuild from shares | Refused as too old | The first answer |

On that build the promise check's `ids-chaos` held (seed 29001), and so did `leader-and-two/1` with ids (seed 93: 15 faults, 34,282 requests, 16 answers gone).

## The repair of flow control

By reading, it cannot lose a write: both of its refusals mean that nothing was done, and what is secured does not rest on which standby is the backup.
Its first form could have made a slow standby the backup for as long as the healthy one was overloaded, which that would have prolonged. The stand-in must now answer within a heartbeat.
A story with the load on one standby and a thin link on the other saved every write, but never came to a refusal, so it shows little.
The unit test of `Overload` keeps its three cases and has more.
On a build from just before it landed, `values-overload/0` and `zones/0` with `-spread` passed with ids (seed 96, 78,193 requests).

All of the difference from 357269ab to 45978c3f in `crates/` and `verify/` was read. No test in it is looser.

## Not run

The whole promise check, and all but eight of the campaign's rounds. There are 125 without shards and 143 with four. No leader with a wrong clock was tried on real processes.

    ./promise-check -seed 29100 -parallel 10 -earlier path/to/blindlog-a8e91248
    go -C verify run ./campaign -ids -seed 94 -parallel 8
    go -C verify run ./campaign -ids -seed 95 -shards 4 -parallel 6
