# An interrupted `site-key change` waited for one keeper for ever

**How it showed.** The command was killed and run again, and the bundles were handed out. It went on waiting for the key to reach `keeper-3`.

**Who found it.** A tester of the operator's tools.

**Cause.** Bundles are written after the commit, one by one. The second run had nothing to commit, and so did not write the rest.

**Fix.** A `site-key` command that commits nothing updates the bundles all the same. The other commands whose bundles matter commit again when they are run again.

**Test.** `site_key::a_change_that_is_run_again_puts_the_key_in_every_keepers_bundle` fails without the fix.

**Cost.** None.
