# The examples' watches and leases hung at a frozen keeper (TB12)

**Who found it.** An independent check of the clients.

**How it showed.** After 60 s, up to 6 of 9 watches had no event, and 2 of 9 leases had ended.

**Cause.** Only unary calls had deadlines.

**Fix.** The examples ping after 10 s of silence, and wait 5 s. That is too slow for a lease of 15 s, so Go's also gives a renewal 5 s.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`. It covers the renewal. The pings were checked only by hand, with Go.
