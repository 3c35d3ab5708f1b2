# A Python renewal waited out a frozen keeper after a short outage (UI1)

**Who found it.** An independent check of the fixes of the examples.

**How it showed.** A standby was paused, and the others could not serve for 4 s. Leases of 10 s ended though the cluster was back.

**Cause.** The [fix of UG1](examples-and-short-leases.md) asked each other keeper once. If all refused, only the frozen keeper's call was left, for the rest of its 10 s. Node's example did the same until its next renewal.

**Fix.** While a renewal is unanswered, a keeper that failed is asked again after a second, in both examples.

**Test.** `TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient`. One keeper holds the renewal, and the other answers only its second copy.

**One run is unexplained.** With the fix, six runs of the first case lost no lease. A seventh, at a load average near 500, lost 7 of 24, though no renewal took over 3.5 s. Its leases may have ended during its setup, before their first renewal. That was not recorded.
