# A Revoke deleted keys that its client may not write (TB13)

**Found by** an independent check of the clients.

**How it showed.** A client lost `write` for `patient/`, and then deleted a record there by revoking its lease.

**Cause.** Only the owner was checked.

**Fix.** Unless the client may delete any key, the keeper first lists the lease's keys, and checks each. A key that another client attaches after that listing is not checked. Expiry needs no right.

**Test.** `TestRevokingALeaseTakesTheRightToItsKeys`.

**Cost.** Such a client's Revoke takes a commit more, and one for each shard with a copy. It is denied if another client has put a key beyond its rights under the lease.
