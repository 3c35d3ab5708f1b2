# K167b: a quota from an edit that was declined stopped puts

**Who found it.** The manual admitted it, and an independent check of the admitted limits showed it.

**How it showed.** `apply` declined a small quota, and the edit stayed in the file. Once the keepers or three acceptors restarted from that file, puts got `database space exceeded`. A large reserve did the same.

**Cause.** A node took its quota and reserve from its own file, unless a later version was committed.

**Fix.** `Identity::tuning_in` gives the looser of the file's limits and the committed ones, unless the file is of a version that the node has not heard of. A looser edit still counts, as a way out when nothing can be committed.

**Test.** `TestAQuotaThatIsNotAppliedStopsNoPut`, with both limits at keepers and at acceptors.

**Cost.** Some fifteen fault tests make disks low by just such an edit. Their files now claim the next version, and all else in them is as it was.

**What is left.** A node that starts with an empty disk has heard of no commit. It takes the committed quota as soon as it has, but may keep its file's reserve until its next start. That costs no history.
