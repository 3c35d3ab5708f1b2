# OP13: keepers that were taken for dead came back, and stopped the new site

**How it showed.** All keepers were down, and were replaced with `--old-is-dead`. The old machines then booted again before `apply`. They won the lead, and served at the old addresses.
The new keepers never heard of that leader and never stood, and `apply` found no keeper with a quorum. Nothing was lost, and no answer was wrong.

**Who found it.** A tester of the operator's tools.

**Cause.** An acceptor let a later generation in, but shut an earlier one out only on a commit.

**Fix.** An acceptor that has admitted a later generation of a keeper ends its links to the earlier ones, and refuses them (`View::with_caller`). That lasts until a commit gives the keeper
another generation, so that a replacement which was never applied cannot shut out one that was. It is not stored: after a restart the new keeper's first call says it again.

**Test.** `TestKeepersThatWereTakenForDeadAreShutOutWhenTheyReturn` fails without the fix.

**What it does not cover.** An old keeper whose own successor has not called yet is still admitted. Start all the new keepers, as the runbook says.
If only some were replaced, a keeper that was not knows the new addresses only from `apply`. A tester of this fix saw the keepers stay split until then, with nothing lost.

**Cost.** Once a new keeper has run, going back to the old one takes another `replace`, or a restart of the acceptors.
