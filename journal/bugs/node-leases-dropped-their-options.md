# The Node example's leases dropped their caller's id and deadline (UG4, UG7)

**Who found it.** An independent check of the clients.

**How it showed.** A `lease.put` with its caller's own request id was sent again, and overwrote a newer value (UG4). A `keepaliveOnce` with a deadline of 2 s took 10 s while its grant was pending (UG7).

**Cause.** The library passes no options on from `lease.put`, so the example made a new id each time. The example's own `keepaliveOnce` awaited the grant without a limit, and dropped the lease's default options.

**Fix.** `lease.put` passes its options on, and still tells of a lost lease. The wait for the grant ends with the deadline, and the defaults are kept.

**Test.** `TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient`.
