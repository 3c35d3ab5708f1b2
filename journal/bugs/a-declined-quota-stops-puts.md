# K167b: a quota from an edit that was declined stopped puts

**Who found it.** The manual admitted it, and an independent check of the admitted limits showed it.

**How it showed.** `apply` declined a small quota, and the edit stayed in the file. Once the keepers or three acceptors restarted from that file, puts got `database space exceeded`. A large reserve did the same.

**Cause.** A node took its quota and reserve from its own file, unless a later version was committed.

**Fix.** `Identity::tuning_in` gives the looser of the file's limits and the committed ones, unless the file is of a version that the node has not heard of. A looser edit still counts, as a way out when nothing can be committed.

**Test.** `TestAQuotaThatIsNotAppliedStopsNoPut`, with both limits at keepers and at acceptors.

**Cost.** Some fifteen fault tests make disks low by just such an edit. Their files now claim the next version, and all else in them is as it was.

## The reserve of a node that starts empty (K167)

**How it showed.** All keepers lost their disks, and started from files with a large reserve that was never applied. They refused puts until their next start.

**Cause.** Such a node has heard of no commit. It took the committed quota as soon as it had, but kept its file's reserve.

**Fix.** When a node first hears of its file's version or a later one, its `Account` settles on the reserve that it would have started with had it known that commit. Every reader of the reserve takes the smaller of the two. A later change still waits for a restart.

**Test.** `TestAReserveThatIsNotAppliedStopsNoPutAtEmptyKeepers`.

At first it settled on hearing of any commit. An independent check showed that a disk which knew only an earlier version than its file then kept the file's reserve (UA1). The test is `TestAReserveThatIsNotAppliedStopsNoKeeperThatMissedAnApply`.
