# A Campaign that was given up overwrote the leader's value (TD3)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** A client gave up at a keeper that was cut off, won at another with the same lease, and proclaimed. When the cut healed, its value went back to the first one.

**Cause.** The entry was a plain put, which could arrive at any later time. The keeper also repeated it, to learn its outcome.

**Fix.** An entry changes no key that was put after its call last looked, and the first changes none at all. Once the call is given up, the keeper asks for the outcome with an entry that cannot succeed.

**Test.** `TestACampaignThatWasGivenUpOverwritesNoProclamation` cuts the keeper off during each of the two commits.

**Cost.** A call that finds its key there takes one more commit each time that another put comes between.
