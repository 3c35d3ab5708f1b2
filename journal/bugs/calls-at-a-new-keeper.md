# A new keeper that was cut off held all calls (K140)

**Who found it.** A failure of `./check`. An independent check of the known issues then showed that it needs no race.

**How it showed.** A keeper started with an empty folder during a cut. All of 500 reads waited for `request_timeout`, where other keepers let 128 wait.

**Cause.** It cannot check rights before it has heard of a configuration, and that wait had no bound.

**Fix.** Only 128 calls wait for a configuration beyond half their time, as in a keeper's own queues.

**Test.** `TestOnlyAFewRequestsWaitAtANewKeeperThatIsCutOff`.
