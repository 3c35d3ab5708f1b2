# A lease from before the upgrade left its keys to a later one (TD4)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** It was revoked after `upgrade`, at a keeper that paused, and its id was granted again. Its keys outside shard 0 stayed.

**Cause.** A copy without a number took any grant for its own.

**Fix.** It gets the lowest number when its lease closes.

**Test.** `a_copy_from_before_the_upgrade_leaves_no_key_to_a_later_lease`.
