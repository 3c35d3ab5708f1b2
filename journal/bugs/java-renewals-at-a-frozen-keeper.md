# The Java example lost short leases at a frozen keeper

**Who found it.** An independent check of the clients, as a lead.

**How it showed.** A keeper was paused. Locks with leases of 15 s were lost, though the cluster served.

**Cause.** Only pings ended the call that renewed them, and those take up to 15 s.

**Fix.** A renewal that is unanswered for 2.5 s is also sent in a second call, which goes to the next keeper. The call that answers first goes on, and the others end unseen. That is in time for a lease's first renewal too.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.

**Cost.** While renewals are slow, a client has up to three calls for them.

## The first fix gave up on slow renewals (TW1, TW2, TW3)

An independent check of that fix found these. It ended the call after 2.5 s, and counted on jetcd to make another.

- On a link where each renewal took 3 s, none was ever answered, and a lease of 20 s was lost.
- `etcd grpc-proxy` answers up to a third of the TTL late, so a lease's observer was told of an error every ten seconds.
- jetcd does not repeat `keepAliveOnce`, so a stall of 3.5 s failed it.

No time limit tells a slow keeper from a frozen one, so no call is given up any more until another has answered. The same test covers all three.
