# `created` was below an acknowledged write (K114)

**Who found it.** An independent check of the known limits.

**How it showed.** After 20 watches with a start revision in one call, the next one's header was up to 250 ms old.

**Cause.** Such a call was taken to be resuming, and was answered without a confirmed read.

**Fix.** That shortcut remains only for libraries whose `created` repeats the start revision anyway. Every present revision is confirmed.

**Test.** `TestCreatedIsNeverBelowAnAcknowledgedWrite`.

**Cost.** Go's client again needs a read's time for each watch that it resumes. Before the shortcut, [a thousand took 23 s across a WAN](../the-cost-of-a-request.md#a-thousand-watches); that was not measured again. It asks for the next watch only after `created`, and a resumed watch looks like a new one, so no answer can be both right and early. So promise W6 does not hold for Go's client across a WAN. `TestAThousandWatchesOfGosClientResumeQuicklyAcrossAWAN` shows it, and is expected to fail.
