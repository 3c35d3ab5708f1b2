# The Java example lost short leases at a frozen keeper

**Who found it.** An independent check of the clients, as a lead.

**How it showed.** A keeper was paused. Locks with leases of 15 s were lost, though the cluster served.

**Cause.** Only pings ended the call that renewed them, and those take up to 15 s.

**Fix.** A renewal that is unanswered for 2.5 s is also sent in three more calls, which go to the keepers in turn. The call that answers first goes on, and the others end unseen. That is in time for a lease's first renewal too.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.

**Cost.** While renewals are slow, a client has up to ten calls for them, and sends each renewal in all.

## The first fix gave up on slow renewals (TW1, TW2, TW3)

An independent check of that fix found these. It ended the call after 2.5 s, and counted on jetcd to make another.

- On a link where each renewal took 3 s, none was ever answered, and a lease of 20 s was lost.
- `etcd grpc-proxy` answers up to a third of the TTL late, so a lease's observer was told of an error every ten seconds.
- jetcd does not repeat `keepAliveOnce`, so a stall of 3.5 s failed it.

No time limit tells a slow keeper from a frozen one, so no call is given up any more until another has answered. The same test covers all three.

## All three calls could go to the frozen keeper (UD1)

An independent check of that fix froze one standby beside 90 clients that also read now and then. Two to four of their leases of 14 s ended.

One call was added every 2.5 s, up to three in all. But every call of a client turns the same round robin, so each went to the frozen keeper one time in three.

Now three are opened in a row, up to ten in all. They go to three keepers, unless another thread's call comes between them. Even if each went to a random one of three, all nine would go to the frozen one only once in 19,683 times. In the same test, a lease's first three calls are never answered.
