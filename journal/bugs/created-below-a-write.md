# `created` was below an acknowledged write (K114)

**Who found it.** An independent check of the known limits.

**How it showed.** After 20 watches with a start revision in one call, the next one's header was up to 250 ms old.

**Cause.** Such a call was taken to be resuming, and was answered without a confirmed read.

**Fix.** That shortcut remains only for libraries whose `created` repeats the start revision anyway. Every present revision is confirmed.

**Test.** `TestCreatedIsNeverBelowAnAcknowledgedWrite`.

**Cost.** Go's client again needs a read's time for each watch that it resumes. Before the shortcut, [a thousand took 23 s across a WAN](../the-cost-of-a-request.md#a-thousand-watches); that was not measured again. It asks for the next watch only after `created`, and a resumed watch looks like a new one, so no answer can be both right and early. So promise W6 does not hold for Go's client across a WAN. `TestAThousandWatchesOfGosClientResumeQuicklyAcrossAWAN` shows it, and is expected to fail.

## Why both cannot hold

A right `created` needs a round trip to a quorum that begins after its request was sent: any write may have been acknowledged just before. Go's client sends each request only after the last `created`. So a thousand right answers take a thousand round trips.

| way out | why not |
|---|---|
| Answer only resumed watches early, whose header no program sees | They are the same bytes as new ones, on the same connections. `WithCreatedNotify` shows a new one's header. |
| Have the client send its requests together | It moves on only at a `created`, and takes that for the first watch in its queue (`watch.go`). |
| Answer from the keeper's newest revision | That is this bug with a shorter window, and a long one at a keeper that is cut off. |
| Read leases | No read rests on a clock today. A standby's lease would also make every write wait for that standby. |

Go's client has one call for each set of metadata in a context, and resumes its calls side by side. So a program can spread its watches over several.
