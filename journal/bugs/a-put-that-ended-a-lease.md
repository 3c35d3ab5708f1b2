# A client with only `put` took a key off its lease

**Who found it.** Two independent checks, of the clients and of earlier leads.

**How it showed.** It put a lock's key again, with no lease. The lock then outlived its holder, as would any record that was to expire.

**Cause.** Rights were judged by the request alone, and only the shard knows whether a key has a lease.

**Fix.** The keeper marks each put whose key its client may not `write`. The shard denies one that would take its key off a lease. With `ignore_lease` it passes. A leader of 0.2.0 ignores the mark.

**Test.** `TestRights`.

**Cost.** Such a client learns that the key has a lease.

**What it does not change.** Whoever may put under a lock's name can add a new key there, which is a candidate until somebody deletes it, as in etcd.
