# An Unlock was applied twice, and a lock had two holders (AP3)

**Found by** an independent check of the clients.

**How it showed.** The first try of an Unlock arrived after its client had locked again, and a waiter got the lock.

**Cause.** The Lock and Election services dropped the request id, since each step was thought safe to repeat.

**Fix.** Unlock, Proclaim and Resign use it for their one write. That is not enough for Lock: a cancelled try would remove the key that another had returned. So taking the lock and leaving the queue share a second id, and whichever comes first holds for all tries (`elections/candidacy.rs`).

**Test.** `TestLocksHonourRequestIDs`.

**Cost.** A free lock takes a read more, and with an id a commit more.
