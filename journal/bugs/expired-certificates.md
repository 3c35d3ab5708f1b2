# CL9: an expired certificate opened new connections, and wrote

**How it showed.** A client resumed a TLS session after its certificate had expired, and sent a put with its first bytes. About a third were done.
A connection that stayed open also outlived its certificate.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The client port allowed resumption, which skips the verifier, and the later check raced with the first calls. Nothing looked at the time again.

**Fix.** The client port resumes no session. Every check of rights includes the expiry of the chain that was shown, and the connection is reset at that time.

**Tests.** `TestAnExpiredCertificateOpensNoConnection`, `TestWatchesEndTogetherWithTheirRights`.

**Cost.** Every connection takes a full handshake. A client that has renewed its certificate but kept its connection is cut off once, when
the old one expires; the outcome of its writes at that moment is unknown.

## An independent attempt to break it

By reading: expiry is checked with every call as well as by the connection's timer, and an intermediate's counts too. `TestAnExpiredCertificateOpensNoConnection` passed again. No new recipe was run.
