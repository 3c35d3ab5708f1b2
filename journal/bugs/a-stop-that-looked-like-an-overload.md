# K155: a keeper that stopped told some calls that it was overloaded

**Who found it.** An independent reading of [the fix for puts](puts-that-waited-at-a-stop.md#it-came-back-with-the-one-queue).

**How it showed.** Lease calls, and writes that a keeper of another shard had forwarded, got `too many requests` if they waited in a keeper's queue at SIGTERM. Clients give up on that. A write that joined the queue later was cut off, with an unknown outcome.

**Cause.** A stopping keeper refuses its queue as if it were full. Only the path of its own clients' KV writes turned that into the error that sends a client elsewhere, and the queue was refused only once.

**Fix.** The error of every call passes through `Closing::redirect`. A forwarded call is answered `NotHere`, so its keeper tries another. The queue is refused every 0.1 s until the end. No message changed.

**Tests.** `TestAStopIsNoOverloadToLeaseCallsOrForwardedPuts`, and `a_write_that_is_queued_late_is_given_back_too` in `etcd-api`.

## What is still open

A write that has been sent to the leader, and is still unanswered 3.5 s after the signal, ends with an unknown outcome. It may take all 5 s of `request_timeout`, and the process must have [ended by then](a-stop-within-five-seconds.md).
`a_write_that_was_sent_before_the_signal_gets_its_outcome` is expected to fail.

**What was tried.** Calls were given 4.6 s, which is enough for that test's write. A stop without a quorum then took 5.1 s, and `TestALeaderWithNoStandbyStopsInFiveSecondsWhateverItsClientsDo` failed. That was taken back.

**No fix is possible.** The outcome may not exist yet when the process ends, so no keeper could be asked for it. Two runs on real processes froze the acceptors, sent a put to a standby, and stopped that standby.
In the first the acceptors were then thawed, and the put was applied. In the second they were restarted and the leader was killed, and it was not. Until the standby had ended, the runs were the same, so any other answer than "unknown" is wrong in one of them.
