# Stopping a leader left forwarded puts in doubt (A15)

**How it showed.** Puts of 1 MB went through a keeper that was no member of their shard, on a link of 20 Mbit/s. The leader ended 0.3 s after SIGTERM, and those still on the link got `request timed out`.
It also happened to small puts, at 100 ms each way.

**Who found it.** A tester of the clients.

**Cause.** A stopping keeper gave the others a fixed 150 ms to turn elsewhere. A write whose link breaks may have been applied, so it cannot be sent again.

**Fix.** Last of all, a stopping keeper sends each other keeper a `Farewell`. That keeper answers once it has seen that no shard is offered there any more, and has the outcome of every write that it sent.
A write that arrives meanwhile is answered with `NotHere`, as before, and goes to the new leader. No write is sent again that was not before. The wait ends 3.75 s after the signal, like [that for clients](a-stop-within-five-seconds.md).

**Test.** `TestStoppingALeaderFailsNoPutThatIsOnItsWayThere` failed with `request timed out` before the fix. It also checks that no put is applied twice, and that the stop takes under five seconds.

**Cost.** A new kind of call between keepers. A stop takes one more round trip, or up to 1.5 s more if another keeper has just fallen silent. The lead has been handed over by then.
A write that needs the link for longer than the stop may last has an unknown outcome, as does a client's own.
