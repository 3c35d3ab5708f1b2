# Status succeeded with revision 0

**Who found it.** An independent check of plain use, as a lead.

**How it showed.** At a keeper without a leader, Status succeeded, with `no leader` among its `errors` and a revision, term and index of 0. The compactor of etcd's robustness traffic panicked on that.

**Cause.** etcd gives its last numbers there. A keeper withholds them, since it cannot confirm the caller's rights.

**Fix.** The call fails with `no leader`, as a read does.

**Test.** `TestStatusWithoutALeaderNamesNoRevision`.

**Cost.** Go's client asks again until its deadline. `blindlog status` does not use that call.
