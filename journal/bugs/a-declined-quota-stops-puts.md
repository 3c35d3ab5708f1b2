# K167b: a quota from an edit that was declined stops puts (open)

**Who found it.** The manual admitted it, and an independent check of the admitted limits showed it.

**How it shows.** `apply` declines a small quota, and the edit stays in the file. Once the keepers or three acceptors restart from that file, puts get `database space exceeded`.
No record and no history is lost. Undoing the edit and restarting ends it.

**Cause.** A node takes its quota and reserve from its own file, unless a later version is committed.

**The fix that is left to make.** A node that has heard of a commit should run by `Identity::committed_limits`. `Room::is_self_imposed` can then go.
About fifteen fault tests make disks low by just such an edit, through `Retune`. They must first be changed to commit a quota for each node, and that change must be checked.

**Test.** `TestAQuotaThatIsNotAppliedStopsNoPut`, which is expected to fail.
