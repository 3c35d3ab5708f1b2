# At the default reserve, a delete waited for over a minute (ST1)

**How it showed.** The first run of [ST1 at the default sizes](deletes-on-full-acceptors.md#at-the-default-reserve-and-segment-size) failed its limit of a minute, during a slow pass.
It was run again with a looser limit, and nothing was fixed.

**Found by** the author of ST1's fix, in that run. An independent check pointed out that the second run did not count.

**Cause.** On a critical disk clients have a budget for each pass: 8 MiB by default. They could spend it in the first second, and the next delete then waited for all the rest of the pass.

**Fix.** The budget is handed out in step with the bytes that the pass has cleaned. After a delete of 1 MiB the next waits for an eighth of a pass, and single records go through all along.

**Tests.** In `store`, `a_steady_client_waits_for_a_small_part_of_the_pass`, which fails without the fix. On real processes, the scenarios of ST1 and ST2 with their own limits and workload:
half of all records are deleted, 5,000 at a time, and none may wait for a minute. 520 MiB are first taken off each disk, so that half of the reserve is gone.

    cd verify && go test ./scenarios -v -timeout 20m -run FullDisksAtTheDefaultSizes -default-sizes

Each was run once, on three cores that other clusters and compilers shared. All three runs passed, so the old code fails only when its pass is slower still.

| | acceptors, before | acceptors, after | keepers, after |
|---|--:|--:|--:|
| Records that fitted | 1,857,800 | 1,852,300 | 1,385,100 |
| Puts were retried for | 45 s | 45 s | 4 minutes |
| Deleted | 930,000 in 127 s | 930,000 in 100 s | 695,000 in 56 s |
| The longest wait of a delete | 33.9 s | 10.6 s | 9.9 s |

No node stopped, and records could be read after a failover.

**Cost.** None in room: the budget is the same. A burst of deletes at the start of a pass is now slowed at once. The wait still grows with the log:
at 250 million records a pass takes ten minutes, so a client that deletes 1 MiB at a time waits 75 s between two.

## One large delete held up all others (K166)

**Who found it.** The journal admitted it.

**Cause.** A large command overdraws the budget, and every command then waited until the pass had made that good: longer than a request may take.

**Fix.** Commands that write up to 16 KiB go on meanwhile, until they have spent a quarter of the budget. A larger one is refused with `too many requests`, as before.

**Test.** `one_large_delete_does_not_hold_the_next_past_its_deadline`, in `store`.

**Cost.** Clients can spend up to a quarter more in one pass, and a large delete that is refused has been executed first.
Large deletes stay rationed, at 8 MiB for each pass by default. More would spend the room that the pass needs in order to end.

**Still open.** So a second large delete waits as before. `one_large_delete_does_not_hold_another_large_one_past_its_deadline` is expected to fail, and the test of a small delete is its control.

No budget can end that. A delete takes room until a pass has been over it. One of 1 MiB every 5 s comes to 120 MiB in a pass of ten minutes, and the sweep gets four times the clients' budget so that it gains on them.
That is 600 MiB, where a critical disk has at most 384 MiB before the last eighth of the default reserve, and the pass needs a part of those. A first burst without rationing would pass the test, and only move the wait to a later delete. So nothing was built.
