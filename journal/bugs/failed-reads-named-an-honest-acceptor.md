# Failed reads had an honest acceptor named for good (TG1)

**Who found it.** An independent check of the core and its disks.

**How it showed.** All reads of two acceptors failed for 3 s. Both were named for lacking shares, and `status` counted no spare from then on.

**Cause.** An unreadable share was answered as a missing one, and five misses came within a second.

**Fix.** After it finds damage, an acceptor checks that its device serves any read before it answers or scrubs again. Until then it is silent, which the leader holds against it only until it answers. To forgive misses on the leader's side would have helped liars too.

**Test.** `a_device_that_serves_nothing_is_not_asked_again_until_it_does`.
