# After one renewal, a lost administrator's folder could not be made again

**How it showed.** Certificates were renewed as the runbook says. Later both sites and the folder were lost. Every acceptor refused its new certificate as revoked, and the new keepers reached nobody.

**Who found it.** A tester of the operator's tools.

**Cause.** Nodes never rewrite `cluster.toml`, so no surviving file had `[revocations]`, and `cert issue` asks only keepers for the series. Each acceptor knew it, but only in its binary `directory`.

**Fix.** `fetch --stored` takes the configuration from a copy of that file, and the runbook has the step. Whoever skipped it can take it later, and issue again.

The result has the committed version and no rights, so an `apply` before the next `fetch` would have taken every client's rights away. That was already so for an acceptor's own file, if
nothing had been committed since. No command commits such a file now.

**Test.** `production::a_lost_folder_is_made_again_after_a_renewal_and_the_loss_of_every_keeper`.

**Cost.** One more step. A provider can edit its `directory` as it can its `cluster.toml`, so the operator still compares two.
