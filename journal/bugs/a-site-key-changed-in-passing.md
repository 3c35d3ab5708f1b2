# Only `apply` warned that the file changes the site key

**How it showed.** With another `site_key_check` in the file, `rebalance` and `replace` committed it without a word. The operator might then destroy a key that the cluster is going back to.

**Who found it.** A tester of the operator's tools, by reading.

**Cause.** Every command commits the file's edits, and [the warning](back-to-a-destroyed-key.md) was in `apply` alone.

**Fix.** It is in `Editor::commit`, through which they all go.

**Test.** `site_key::every_command_warns_when_the_file_changes_the_site_key` fails without the fix.

**Cost.** None.
