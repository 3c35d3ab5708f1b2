# The eleventh check

An independent check of the changes from 0c3252eb to e025f558. The tester wrote none of them, but proposed two of the repairs.
We measured one test, and only read the rest. **We ran neither the promise check nor the campaign.**

## Was the test of overloaded links wrong?

Yes. `TestAnOverloadedSlowLinkStillSavesWrites` [starved its own relays](bugs/an-overload-without-cpu.md). With the same CPU for its nodes and punctual relays, the same build passes.
We added a goroutine that slept for 5 ms, and sampled each process's CPU. The program was built before these changes. Other tests had the other cores and the disk of the 32-core VM.

| layout | runs passed | the nodes' cores, median | longest sleep | saved a second, where 109 are needed |
|---|--:|--:|--:|--:|
| The old test: two cores for everything | 0 of 2 | 1.2 | 2.3 s | 0 to 22 |
| Two for the nodes and two more for the test (1abec8c6) | 2 of 2 | 1.9 | 0.05 s | 192 to 212 |
| That, with busy loops taking 38% of the nodes' cores | 3 of 3 | 1.2 | 0.2 s | 117 to 155 |
| That, with an idle third cluster there instead (e025f558) | 4 of 4 | 1.3 | 0.05 s | 186 to 217 |
| The second, with busy loops taking 60% of the test's own cores | 1 of 1 | 1.7 | 0.5 s | 154 and 178 |
| One core for the nodes | 0 of 1 | 1.0 | 0.05 s | 158 and 63 |
| The second, with `window_bytes = "65MiB"` | 0 of 1 | 1.9 | 0.04 s | 0 |
| The second, with `request_timeout = "1h"` | 0 of 1 | 1.8 | 0.04 s | 0 and 5 |

The last two rows bring back [SL3](bugs/overload-on-slow-links.md) by tuning: a window that no time bounds, and writes that may queue for any time. The test still catches both.
SL3's third cause needs lost packets, which these relays never staged.

## Changed tests

| commit | change | verdict |
|---|---|---|
| 1abec8c6 | The load and the relays get cores of their own. | **Looser** by itself. The nodes gained 0.7 cores, and the copy on one core may fail. |
| e025f558 | An idle cluster takes that gain back. | As strict. The nodes' 1.3 cores are within the 1.0 to 1.4 that they had. We proposed this form. |
| 647ab21e | The tour's search goes by `grep`'s output. | Stricter: missing folders now fail. |
| 59015cd8 | The redeal creeps until the second command has joined it. | As strict. Each assertion stays, and more keepers die. Nothing asserts that the pass still runs at the last kill. |
| c72e3c21 | `quiesce` stops Compact too. | As strict. No judgement changed. |
| 79705c26 | `upkeep` kills `site-key change` at its message, not after 2 s. | As strict, with one more assertion. A kill before the key is saved no longer happens by chance. |
| 92b450e2 | Turns on a capped uplink last 31 ms, not 125. | As strict. The rates are the same, and a cap no longer acts as a cut. |
| 8c3e044c | Three tests of refusals keep their folders in memory. | As strict about the capped link, which is what they judge. They no longer meet real syncs, and are skipped without the right to mount. That the disk failed them in CI is a guess. |
| aad12c47 | A held disk call looks for the fault's end every 50 ms. | As strict. No call is held for less time. |

All other changes add tests or mutants, or follow renamed code.

## Findings

By reading, we found no way to lose a write, answer wrongly, deadlock or leak. We modelled the first finding, and staged none.

| commit | finding | state |
|---|---|---|
| 4551af83 | **Large writes could starve** on a connection that always had small ones queued. The 1st, 10th and 100th write of 256 KiB waited behind 0.4, 2.6 and 25 MiB. | Fixed by 78a5603b, with a test. It is now 0.4 for each. |
| babacbf7 | An heir may lack 1,024 values of any size. If it still lacks one after 1.4 s, the old leader can take the lead back without a trial, provided that it looks quick when idle, as under a cap. | Open. It costs elections. |
| 4551af83 | After a link breaks, `write_off_losses` gives up all sent writes up to the highest id that was under way. That includes an older large write that was sent later. | Open. It is told "unknown", which is safe. This could already happen between connections. |
| 4551af83 | `TestStatusNamesWhyWritesAreRefused` needs a small put to be refused on a connection with bulk. That put now passes the bulk. | It is still refused while the connection has its share. Not run. |
| e4245173 | Any sync of over 12 ms lengthens the budget's aim. So a busy disk also lengthens the queue on a slow link. | Not measured. Our figures above are from before it. |

**Nothing that we read needs one connection's overlapping writes in order.** A load sends one step at a time for each key, and awaits leases and marks before their rows.
A restore of a prefix edits each key once. A restored trail's pages are only promised to be about in order, and its last step can now pass the others.
Retries and a lease's calls may already come over different connections, which never had an order.

## Two later changes

Two tests then failed in a full check, and were changed. A reader who wrote neither change compared [the diagnoses](tests-that-failed-now-and-then.md#an-apply-that-moved-every-node) with the code and the failed clusters' logs and folders. We ran nothing, and did not see the tests' own output.

| commit | evidence | verdict |
|---|---|---|
| a70171b1 | The applied file had other addresses than a keeper's own. The leader's links closed 5 ms after it was written, and another keeper led 41 ms after the refusal that precedes the two reads. | The test was wrong: `raft_term` may change at an election. As strict, with the same assertions. It no longer meets a change of addresses by accident. |
| 85e9ba8f | Only keeper-a2 has no `.life` file. Its links timed out 1.5 s after the first leader began, so it was cut off at about that beginning. The other nodes' notes are 0.5 to 0.6 s later. The check of rights awaits a configuration. | The test began too early for the queues that it judges. As strict about those: its limits, load and cut are the same. But it met a real fault, which is in the known issues, **unfixed and with no test**. |

**The note does not prove that the configuration has come.** A keeper also writes it when any link names the life (`take_life`), ahead of that link's next message.
So the race is much narrower, but not closed. What is left can fail the test, and cannot make it pass wrongly.

We found no caller that the new wait would hang or break, and it gives up after 90 s.
Keepers pass the configuration to all others, also to one with no seat. Spares are not among the nodes awaited, and a pool's folders are set before the wait.
There is one note for a node, however many shards it has, and it is empty and outside any quota. Upgrades begin with this build, and `scripts/import-earlier` uses an older one only as its source.
A `BLINDLOG_BIN` from before 0e4dc732 writes no note, so the harness can no longer start one.
