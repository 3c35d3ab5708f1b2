# Changing certificates while it runs

## Revoking the old one broke every link

Nodes reload their files, and new connections use them. The first version left it there, and broke a
link once the key that it began under was revoked, which is right: the other end may be a thief.

The test passed, since no answer was wrong. A run by hand showed the cost. It changed the authority
and all ten nodes' certificates under 5,000 requests/s with WAN delays, on a busy 32-core VM, once each:

| | links broken | writes with an unknown outcome |
|---|---|---|
| Break and dial again | all | 175, which standbys had forwarded |
| Show the new certificate on the open link | 0 | 0 |

Dialling again at reload would only move the break. A rolling restart of the keepers before revoking
would avoid it, but then renewal is no longer copying files. So a node signs its link's TLS exporter
secrets with its new key (`net/src/renewal.rs`), and the link counts as that key's from then on. A
test hands a captured renewal to a thief's link, which is cut off all the same.

The traffic keys stay as they were. A machine whose memory was read needs `replace`.

Building it turned up a wrong belief. No renewal was ever sent, because the signer asked for P-256 and
the library's default key is P-384. The threat model had said P-256 all along. Now the curve is named.

## By key, not by fingerprint

A list of certificates' fingerprints would not hold: anyone can negate half of an ECDSA signature,
and have a valid certificate with another fingerprint. A CRL needs the authority's key at each
revocation, which an outside CA keeps. So `cluster.toml` lists hashes of public keys.
*Superseded in part: `cert revoke` now goes by [series of certificates](bugs/revocation-from-any-folder.md).*

## Someone else's authority

Certificates used to say only `keeper/keeper-a1/0`, which was enough while each cluster had its own
authority. Under a hospital's CA, the test cluster's keeper would have passed for the real one's, and
could have fetched every share. They now name the cluster too. `cert accept` also refuses an
acceptor's certificate to which the CA has added a host name, since stock clients check nothing else.

## The unit

`systemd-analyze verify` (252) is silent, and `security` rates it 1.5. The system calls of ten nodes
under load, from `strace -c`, were all within its filter. It has not been run under systemd itself.
