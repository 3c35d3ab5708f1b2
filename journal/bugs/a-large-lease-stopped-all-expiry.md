# On a low disk, one large lease kept every lease from ending (AP7)

**Found by** an independent check of the clients.

**How it showed.** A lease with 60,000 keys was due on nearly full disks. A dead holder's lock under another lease was never freed.

**Cause.** Its delete did not fit, so the turn was undone and the clock paused. Each turn began with the same lease.

**Fix.** A lease that does not fit ends without its keys, and the leader deletes those in pieces.

**Test.** `a_lease_that_does_not_fit_on_the_disks_holds_up_no_other`.

**Cost.** Those keys go over several revisions. It takes effect at `upgrade`.
