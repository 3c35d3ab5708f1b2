# OP2: `cert revoke` succeeded, and the client went on reading

**How it showed.** Run from a backup of the administrator's folder, or from an `admin` bundle, `cert revoke pharmacy` exited 0
and the stolen certificate still read records. `--earlier`, and deleting a client's table, had the same hole.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The command revoked the keys in the local `pki/issued/`. Issuing commits nothing, so no folder knows what the others issued.

**Fix.** A certificate belongs to a numbered series of its subject: a client's name, or a node's name and generation.
`[revocations]` holds the lowest series that counts, and for `--earlier` one key that is spared. A revocation raises that
number, and the cluster refuses a file that lowers it. Revoking by time was rejected, since a clock that is ahead would let a
certificate through in silence. `cert issue` asks the keepers for the series, so an old folder still issues certificates that count. A
keeper tells any caller its own series, so a folder whose own certificate was revoked is not locked out.

**Tests.** `TestRevokingAClientShutsItOutFromAnyFolder`; `administrators::any_folder_revokes_what_another_has_issued_and_issues_what_counts`;
`a_revocation_is_final` in `membership`.

**Cost.** `cluster.toml` has a new table, and a certificate's URI may end in `?series=N`. `cert issue` waits up to 2 s for a silent keeper.
With no keeper at hand, a file from before a revocation issues a certificate that is refused; the command warns of that.
`--earlier` from an old folder spares that folder's latest certificate, and so ends a later one from elsewhere.

## An independent attempt to break it

- **Broke:** `--earlier` from an old folder could end the newer certificate of a node that was merely out of reach. See [OP4](trust-withdrawn-from-silent-nodes.md).
- **Broke:** a series that was raised by hand and never applied gave certificates that another folder's revocation would miss. `cert issue` now refuses that
  (`nothing_is_issued_in_a_series_that_is_not_committed`, which fails without it). With no keeper at hand it cannot know, so whoever has the authority's key can still do it.
- **Held, by reading:** issuing from an old file with no keeper gives a certificate that is refused, never one that outlives a revocation. No name can hold `/` or `?`, so none passes for another subject.
- Its Rust test fails against the build from before the fix.

## Two holes that were closed afterwards

**A series that was raised by hand, with no keeper at hand,** still gave a certificate that a revocation missed. A revocation now starts the next series above
the configuration's version, and `cert issue` refuses a series above its file's version unless a keeper confirms it. So any later revocation ends what was issued.
`recover` sets the series back to 0 with the version. Whoever has the authority's key and forges the version too can still make one that survives.
Tests: `TestARevocationEndsACertificateOfAnUncommittedSeries`, `with_no_keeper_nothing_is_issued_in_a_series_beyond_the_version`.

**`--earlier` from an old folder** ended a client's newest certificate and spared an earlier one. The fix above caused that. Each keeper now remembers the latest
certificate that each client has shown it, and the command refuses if one is later than the folder's. It also leaves alone a name whose certificate in this folder
was spared before, since all others that count are later. The clock only orders certificates for that refusal, so a wrong one lets none survive a revocation.
Tests: `TestRevokingEarlierCertificatesFromABackupSparesTheNewest`, `revoking_earlier_certificates_ends_no_later_one_from_another_folder`.

**Cost.** Series numbers have gaps. A keeper holds a few bytes for each client, and `--earlier` waits up to 2 s more for a silent keeper.

An independent attempt to break these two found nothing. On real processes, a cluster with revocations of clients, a keeper and an acceptor was salvaged with `recover`.
Neither a revoked nor a spared certificate counted in the new cluster, which has another id and authority. New ones did, and both kinds of `revoke` worked there.
`recover` and `cert issue --all` also took an acceptor's copy of that file. No test in `./check` covers `recover` with revocations.

## Issuing is recorded, and a series cannot be foreseen

**How it showed.** `--earlier` from a backup ended a client's newest certificate, which no keeper had seen, and spared the earlier one. And with the keepers down,
a file with a forged `version` and series gave a certificate that outlived a revocation.

**Cause.** Both times the cluster went by what a folder said: that its certificate was the latest, or that its series had begun.

**Fix.** The log of shard 0 decides both.

- `cert issue` and `cert accept` commit the key of each new certificate, in a row beside the configuration. The version stays, so no other folder has to fetch.
  `--earlier` reads those rows through the log, and refuses if the last one is not this folder's.
- A client's certificate counts only in the series that is committed, and no longer in any later one. A revocation picks the next series at random among 2^32,
  so a certificate that was issued ahead of time never comes into force. This holds against whoever has the authority's key, too.

**Tests.** `TestRevokingEarlierCertificatesFromABackupSparesOneNotYetShown` and `TestARevocationEndsACertificateFromAForgedFile`. Both fail without the fix.

**Cost.** Series are long numbers. `cert issue` takes one write, and waits up to a `request_timeout` if keepers run and none leads. Each name takes a row of some 60 bytes.
A node that has missed a revocation refuses that client's next certificate until it has caught up, as it does a new client's.

## A node's certificate from a forged file is no bug

Found by the author of the fix, by reading. A node must take a later series from another node, or one that was away could never catch up. So a *node's* certificate
from a file with a forged version and series outlives `--earlier`. But making one takes the authority's key, and whoever has that can as well issue a true one
the moment after any revocation, or one of a later generation. No promise holds against that key. The documents say to change the authority,
and `TestANewAuthorityEndsANodesCertificateFromAForgedFile` shows that this ends such a certificate.

## What is still open

Found by the author of the fix, by reading. A certificate that is issued in an outage leaves no trace outside its folder until it is shown. Until then `--earlier` from a backup
ends it, and spares the one before. `TestRevokingEarlierCertificatesFromABackupSparesOneIssuedInAnOutage` shows it, and is expected to fail.

The backup's command meets just what it would meet had none been issued, so it cannot refuse in one case and succeed in the other. Two ways round were rejected.
Issuing cannot wait for a keeper, since the outage may be for want of certificates. And to spare whatever is dated later would let an earlier certificate
survive, if it was issued under a clock that was ahead. `cert issue` says when it could not record, and `revoke` without `--earlier` ends both.
