# A slow client kept a keeper from stopping (A15)

**How it showed.** With a client that took a long answer slowly, a keeper ended 20 s after SIGTERM, and could have taken two minutes. A15 promises five seconds.

**Who found it.** A review of the round's changes against the frozen promises.

**Cause.** A follow-up to [CL1](slow-client-links.md) made a stopping keeper wait while any connection moved. Its waits also began only after the lead had been handed over, which can take 2 s.

**Fix.** Both deadlines count from the signal (`etcd-api/src/closing.rs`). After 3.5 s the keeper closes what is left, and by 3.75 s it ends. It resets no stream, since a stock client would send a write again.
A connection that ends is UNAVAILABLE, so a stock client takes a read to another keeper. What the kernel has already taken still arrives after the process has gone: a socket filter
drops the client's window updates, which would otherwise draw the reset that caused CL1 (`net::leave_to_kernel`). The systemd unit allows 15 s again.

**Tests.** `TestALeaderStopsInFiveSecondsWhateverItsClientsDo` and `TestALeaderWithNoStandbyStopsInFiveSecondsWhateverItsClientsDo` have four clients: one that never reads, one that reads
late, one whose answer is in the kernel at the end, and one that must go to another keeper. Before the fix the stop took 20 s. They replace `TestAStoppingKeeperWaitsForAClientThatIsTakingItsAnswer`, which demanded what A15 forbids.

**Cost.** An answer that needs more than 3.5 s is fetched again from another keeper. If it was a write's, the client is told that the outcome is unknown.
