# A Revoke deleted the keys of a later lease (AP1, RV7, US1, RE5)

**Found by** four independent checks: of the clients, of the code, of plain use and of a record of requests.

**How it showed.** With shards, one client revoked a lease while another was granted its id. The second client's acknowledged puts outside shard 0 were deleted.

**Cause.** A copy was known only by its id. The new put passed on the old copy, and the late command that ended the copy took the key along.

**Fix.** Each grant has a number, which the command that ends a copy names. The home frees an id only once every copy is in doubt. See [ending leases](../ending-leases.md).

**Test.** `leases_in_shards.rs`, with the mutant `late-end-of-a-later-grant`.

**Cost.** A Revoke with keys in other shards takes four commits, where it took three. It takes effect at `upgrade`.
