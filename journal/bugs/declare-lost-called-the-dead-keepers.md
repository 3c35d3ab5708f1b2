# `declare-lost` called the dead keepers after both sites were replaced (K200)

**Who found it.** A full check, in which `TestBothSitesLostWithTheAdministratorsLatestFile` failed.

**How it showed.** Both sites were lost with the administrator's latest file, and the keepers were replaced from an older one. Recovery waited for the two lost acceptors, and `status` asked for `declare-lost`.
That said that all keepers were down, though the new ones ran. So the cluster stayed out of service.

**Cause.** It took the committed configuration, since that was later than its file. But only the file had the new keepers' addresses. `status` already allowed for that. The test needed the command only when a slot happened to be stranded.

**Fix.** `status`, `declare-lost` and `cert list` share one rule: a file with new keepers is the better guide.

**Test.** The same test now runs `declare-lost` every time, and so fails every time without the fix.
