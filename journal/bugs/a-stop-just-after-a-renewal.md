# UH6: a follower that was stopped just after a renewal did not catch up

**Who found it.** An independent check of the operator's tools.

**How it showed.** After `cert issue client` and SIGTERM at once, `backup --follow` now and then exited with 1, `the certificates have changed`, and lacked the last writes.

**Cause.** A change of certificates or keepers ends a try, unless the follower is stopping. That was a guard in `select!`, which is judged only as the wait begins. After a stop there is no further try.

**Fix.** The stop is looked at again when the change is noticed.

**Test.** `a_change_that_is_noticed_just_after_a_stop_does_not_end_the_try`. **Cost.** None.
