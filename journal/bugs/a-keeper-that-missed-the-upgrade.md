# A keeper that had missed the upgrade dropped the ids of lease calls (TY1)

**Who found it.** An independent check of the upgrade.

**How it showed.** A keeper was down during `upgrade --without` it. Grants and Revokes that reached it in its first moments back ran without their request ids. A repeat then made a second lease, or got `lease not found`.

**Cause.** Those ids [count only after the upgrade](lease-calls-ignored-request-ids.md), and the keeper decided that once, by its old configuration. The leader turned the command away as outdated, and the keeper sent it again with new rights, but still without the id.

**Fix.** It decides anew each time it sends the command (`at_home` in `etcd-api/src/leases/mod.rs`).

**Test.** `TestAKeeperThatMissedTheUpgradeKeepsTheIDsOfGrants`. It failed before in about two runs of three.

**Elsewhere.** A Lock's claims and a write's witness for the audit trail are also chosen once for a call. Such a call then goes on like one that began just before the upgrade. In five runs of 20 Locks at such a keeper, each repeat got its first answer, and no rival got the lock. The witness was not run.
