# Tests that had been loosened

An independent check found three places where a test or a promise had been made to fit a failure. We
put each back in a commit of its own, and read every removed line in the history of `verify/` and of the
simulator's oracle for more.

| loosened | by | restored to | then |
|---|---|---|---|
| The backlog of a wiped node in a saturated cluster, 24 MiB | d2978f0 | 40 MiB | Passed, in 44 and 46 s for the whole scenario. |
| `rebalance` had 90 s for each move | d2b4912 | 90 s in all, or 180 s after troubles. The checks added since stay. | **`ghosts/1` failed**: 14 of 20 moves in 90 s. |
| Two rows of `verify/PROMISES.md` gained exceptions | 7db48cf, 9014bf8 | Their first words | Marked as [failing today](../verify/PROMISES.md#failing-today). |
| The `ranges` rounds tried 100 roots, and later 200 | 4036da2 | 300 | `ranges/0` passed. |

## Why `rebalance` was slow

[The last check](last-check.md) had measured that a move takes 1 s when all machines answer, and 7 s when one
is silent, and had left the limit loose. The time went on that one machine, three times in every step:

- The command offered it the new edition, and waited 3 s for the call to fail. It now skips nodes that
  were silent when it last asked for their status. Keepers bring them the file, as they always did.
- Each keeper offered an edition to all nodes, and waited for all before it offered the next. So a newcomer's
  offer could wait 3 s behind the silent node's. Each offer is now a task of its own.
- Asking for its status takes 1 s, and the pause of 0.5 s came on top. They now overlap.

With that `ghosts/1` passed, with its ten drains, in 218 s on a busy VM.

## Looked at, and left

- **373d0a6** dropped the round at `partition_depth = 1`. It had never started, since all of the load's keys are then one partition. Depth 1 is still listed as unchecked.
- **41883c5** has a machine with fewer than 16 cores run the scenario with twenty nodes alone. Its limits are the same.
- **2f156de** made one slow link in the failover test four times faster. The test still requires that the heir be in mid-recovery when it is killed.
- **317a0c8** stopped draining both keepers of a zone, which `rebalance` rightly refuses.
- **6d28f50** counts an acceptor with rot against the budget until its purge has ended, since a second copy can hide the rot until then.
- **67904a9** gives a mutant 30,000 seeds instead of 100,000. That makes it harder to count as caught.
