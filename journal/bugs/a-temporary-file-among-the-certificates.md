# A killed command's temporary file stopped later ones

**How it showed.** With an empty temporary file in `pki/issued/NAME/`, `cert issue NAME` failed, and then `apply` and `cert revoke` did too. Killed commands do leave such files; the empty one was planted.

**Who found it.** A tester of the operator's tools.

**Cause.** Every file in that folder was read as a certificate.

**Fix.** Only `*.pem` is read.

**Test.** `AFileThatAKilledCommandLeftStopsNoOther` fails without the fix.

**Cost.** None.
