# The Node example's `lease.put` outlived its deadline (UI2)

**Who found it.** An independent check of the fixes of the examples.

**How it showed.** A put with a deadline of 2 s waited out an outage of 7 s, if its lease's grant was still pending.

**Cause.** The library awaits the grant before it makes the call. The [fix of UG7](node-leases-dropped-their-options.md) limited that wait only for renewals.

**Fix.** The waits of `lease.put` and `lease.revoke` end with their deadlines too. The grant goes on.

**Test.** `TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient`.

**Not covered.** By the library's source, a transaction that holds a `lease.put` and `client.put(..).lease(promise)` await a pending grant in the same way. That was not tried. Awaiting `lease.grant()` first avoids it.
