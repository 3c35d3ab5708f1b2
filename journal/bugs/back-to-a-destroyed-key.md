# A shard went back to a site key that had been destroyed

**How it showed.** The site key was changed, and every copy of the former one was destroyed, as the command allowed. An earlier `cluster.toml` was then applied with the present version number.
Within seconds the log was dealt again under the former key. After a rolling restart no keeper could lead, and `recover` could read nothing.

**Who found it.** A tester of the operator's tools.

**Cause.** A keeper remembers every key that was ever in its files, so that deleting one stops no leader. It also counted such a key when it told the leader that a change could begin.

**Fix.** A change begins only once the key is in every keeper's files, which is what `status` already went by. `apply` says when a version changes the site key.

**Test.** `site_key::no_shard_goes_back_to_a_key_that_keepers_have_only_in_memory`. The simulator's keepers have no key files, so this safeguard has no mutant.

**Cost.** None.
