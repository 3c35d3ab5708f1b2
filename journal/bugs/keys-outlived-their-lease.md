# An ended lease's keys stayed if its id was granted again (AP2, RV6, US2, RE1)

**Found by** four independent checks: of the clients, of the code, of plain use and of a record of requests.

**How it showed.** A client asked for a fixed id until the last holder's lease had ended. The old keys outside shard 0 then lived as long as the new lease.

**Cause.** A copy asked the home whether its id existed, and took the new lease for its own.

**Fix.** A copy that hears of another grant deletes its keys first.

A copy from before the upgrade has no number. Once its shard is upgraded, it takes no key until it has asked the home. Until then it may have taken keys of a newer lease, which must stay.
So before its first grant of a chosen id, a keeper asks every shard whether it is upgraded (`etcd-api/leases/upgrade.rs`). From then on its grants get even numbers, and only those make such a copy delete its keys.

**Test.** `leases_in_shards.rs`, with the mutant `copy-adopts-a-later-grant`, and `a_copy_that_was_left_behind_before_the_upgrade_gives_no_key_to_a_later_lease`.

**Cost.** It takes effect at `upgrade`, and for keys that 0.2.0 left, once every shard has answered that keeper. That question takes a commit in each shard, and delays grants once, by a second at most.
