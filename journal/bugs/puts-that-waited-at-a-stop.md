# Stopping a standby failed a quarter of an import (A15)

**How it showed.** A stock client that knew all three keepers began 200 puts of 1 MiB, over links of 500 Mbit/s between the keepers and the acceptors. One standby was stopped. 52 puts failed with an unknown outcome, though only two or three had been begun.

**Who found it.** A tester of the fixes to the client port.

**Cause.** They waited in the keeper's own queues until it [closed their connection](a-stop-within-five-seconds.md), after 3.5 s.

**Fix.** Two seconds after the signal ([now one](an-import-beside-a-link-test.md)), the keeper refuses each call that is still arriving, and each write that still waits for its turn (`Closing::unless_late`). The error is UNAVAILABLE, with the text
`there is no connection available`. Go's client takes that as proof that a write was not sent, and sends it to another keeper. A refused stream would not do: gRPC keeps only 256 KiB of a call for sending again.

**Test.** `TestStoppingAStandbyLeavesNoPutOfAnImportInDoubt`. It also checks that no put is applied twice.

**Cost.** A call that would have been done in the last 1.5 s is now sent again. Other clients than Go's see an error, after which it is safe to try again. A write that has begun, and needs more than those 1.5 s, still has an unknown outcome.

## What was left

In about four runs of ten, up to 63 of the puts got `too many requests`, about a second after the signal. That also happened before this fix.
Turning the stopping keeper's own refusals into the error above changed nothing, and was undone. The stop was [not the cause](an-import-that-began-too-fast.md).

## It came back with the one queue

Writes now wait for credit in [the keeper's queue](../one-budget.md), and there they counted as begun. One could wait 1.25 s there and as long at the leader, which is all that a stop leaves.
If its wait ran out first, and the rest of the import had already been sent elsewhere, it no longer looked like an import and got `too many requests`. Both causes are from reading and from the logs' times.
`TestStoppingAStandbyFailsNoPutOfAnImport` showed the first once in `./check`, and the second in 5 runs of 128 on a busy machine.

A second after the signal the keeper now refuses all that it has not sent, and from then on every `too many requests` becomes the error that sends a client elsewhere.

| failed runs | before | after |
|---|--:|--:|
| That test, unchanged | 5 of 128 | 0 of 96 |
| With the links cut to a fifth during the stop | 7 of 16 | 1 of 16 |

The one that is left ended with its connection. A write that has been sent can still need longer than the stop may last.
An independent reading found that no write which may have been applied can get the new answer. [K155](a-stop-that-looked-like-an-overload.md) has the rest.
