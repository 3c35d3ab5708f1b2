# After a fault of three seconds, small puts were refused for good (A5)

**How it showed.** A standby got 100 small puts and one of 1 MiB each second. After its link had been capped for 3 s, it refused about one small put a second for as long as the load lasted.

**Who found it.** A tester of [the fix for SL3](large-writes-on-slow-links.md), which had caused it.

**Cause.** Under overload, one large write on its way to the leader counted as too much, and each refusal on that ground renewed the overload.

**Fix.** That ground refuses only large writes, and only once the leader has taken nothing for a sixteenth of `request_timeout`.

**Test.** `TestRefusalsEndWithTheirCause`. **Cost.** Under real overload, a few more large writes wait before they are refused.

## On a slow link

A tester of this fix saw the same on a half-used link of 20 Mbit/s. Small puts that gathered behind a large one were refused, and the fix for SL3 had made each refusal renew the overload for 2.5 s, until the next large put.
A refusal on arrival now renews it for 1.25 s, as it did before. The test is `TestRefusalsOnASlowLinkEndWithTheirCause`.

## Bursts

**How it showed.** A client sent 100 puts of 8 KB at once each second. After a stall of 4 s, a third to a half of them were refused for as long as it went on, on an idle cluster. A tester of the core found it.

**Cause.** Under overload the window is 128 KiB and a rate that fades between bursts. Each burst filled it at once, and that refusal renewed the overload until the next.

**Fix.** A refusal for a full window renews it only if the oldest write that waits has stood for a thirty-second of `request_timeout`.

**Test.** `TestRefusalsOfBurstsEndWithTheirCause` failed in two runs of three without the fix. **Cost.** If a real overload comes in bursts, one of them now and then waits before it is refused.
