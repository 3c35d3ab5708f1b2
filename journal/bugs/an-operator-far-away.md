# From 400 ms away, every node seemed down (O3)

**How it showed.** At a round trip of 400 ms, `declare-lost` told no keeper and failed. `status` called every node down, and `apply` never saw its change in force.

**Who found it.** A tester of the operator's tools.

**Cause.** A node had one second to answer, and a call takes three round trips: TCP's, TLS's and the hello's.

**Fix.** Each of the three gets that second (`net/src/silence.rs`), so a dead or frozen node is given up as soon as before. `declare-lost` tells all shards at once, so that no lease ends while another is renewed.

**Test.** `AcceptorsAreDeclaredLostFromFarAway` fails without the fix. Its relays delay two round trips by 600 ms each, since a relay cannot delay TCP's own.

**Cost.** A node that is slow at each step can hold up `status` for 3 s, not 1. From a round trip of about a second on, every node still seems down.

**The lease can lapse, and the command still succeeds.** From a round trip of about 450 ms on, a renewal takes longer than the lease's 3 s. Recovery needs the declaration only for the moment in which it
judges the slot, and the next renewal gives it that. With relays of 750 and 950 ms, the command succeeded in 16 runs of 16, in eight of them after three or four lapses.
