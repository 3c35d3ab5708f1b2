# OP9: after both sites were lost, `fetch` and `apply` sent the operator to each other

**How it showed.** The runbook was followed from a file that was one version old, with the new keepers at a new site. `apply` said to fetch, and `fetch`
failed with "keeper-1 names the zone site-c, which no [[zone]] declares".

**Cause.** `fetch` kept the new keepers' tables, and not their zones.

**Fix.** It also keeps the zone of each such keeper, unless the committed file has one of that name. The runbook now says how to name a new site, and which
site key an old folder needs.

**Tests.** `TestBothSitesAreReplacedByANewOneFromAnOldFile`. `TestBothSitesAreReplacedWithOnlyTheLatestSiteKey` takes all four steps with two shards and two new sites,
from a file that is older than a drain and a change of the site key. Both failed before the fixes, the second at [OP8](a-retired-site-key-demanded.md).

**Cost.** None.

## Bundles that stayed stale

**How it showed.** The second test failed once this fix was merged with the one that destroys no stray key (OP2). `replace --old-is-dead` succeeded, and the keepers' bundles kept their old certificates.

**Who found it.** That test, in the full check.

**Cause.** The old folder was given the present site key as `pki/site.key`. Its bundles then held a key that the folder no longer had, so they were left alone, with a remark that was easy to miss.

**Fix.** A keeper's bundle keeps the key that the file names under a name of its own, `site-CHECK.key`. Any other stray key makes a command refuse before it acts, and a bundle that could not be
written makes it fail. `fetch` updates bundles too.

That showed one more stale bundle, in `administrators::any_folder_revokes_what_another_has_issued_and_issues_what_counts`. A folder that was copied without `pki/issued/` took its own last key
for a stray one, once it had issued the next. It now records the certificate that it replaces.

**Tests.** The second test above, and `TestNoCommandSucceedsAndLeavesABundleStale`.

**Cost.** A stray key in `bundles/` must be moved away before any change to the cluster.
