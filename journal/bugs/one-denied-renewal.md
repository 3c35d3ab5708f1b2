# One denied renewal ended a client's other leases (US5)

**Found by** an independent check of plain use.

**How it showed.** A program also asked etcd's Go client to renew another's lease. Its own 20 expired.

**Cause.** Renewals share a command, which one denial undid. The error ended the call, and the library sent the same batch again.

**Fix.** After a denial each lease is renewed by itself. A call that has nothing but denials still ends with that error. In any other, the denied lease gets a TTL of 0, since a response has no place for an error.

**Test.** `TestALeaseThatIsDeniedCostsNoOtherItsRenewal`.

**Cost.** A lone denial comes up to half a second later.
