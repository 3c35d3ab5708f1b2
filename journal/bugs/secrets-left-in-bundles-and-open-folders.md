# A bundle kept the keepers' secret keys, and `recover` made its folder readable by all

**How it showed.** A node's role was corrected from keeper to acceptor before that was committed. Its bundle, now bound for a provider, still
held the signing, shard and site keys, and a keeper's certificate until another was issued. Apart from that, `recover --into` made its folder 0755, so
anyone could read the prefixes in `cluster.toml`.

**Who found it.** An independent search for bugs in 0acf3d4 suspected both.

**Cause.** Writing a bundle never removed a file. `recover` left its folder to be made by the first file in it.

**Fix.** The bundle of an acceptor or of a plain client loses any `*.key`, and the client's any `cluster.toml`. A certificate for another role is
left out, with a message. `recover` and `init` make their folder 0700, also if it was there and empty.

**Tests.** `production::a_bundle_keeps_nothing_of_an_earlier_role`, and a check of the folder's mode in `recover.rs`.

**Cost.** None.

## An independent attempt to break it

By reading: every keeper's secret, a former site key included, ends in `.key` and is removed. An `admin` client's bundle is left alone, so one that takes over a keeper's name
may keep that keeper's keys. `a_bundle_keeps_nothing_of_an_earlier_role` fails against the build from before the fix.

That hole is closed: every bundle but a keeper's now loses each `*.key` and `*.pem` that is not one of its own three files, and so a former keeper's
TLS key too. `TestAnAdministratorsBundleKeepsNoKeepersKeys` shows it.

An independent attempt found what that costs: a key that someone put into an `admin` client's bundle is deleted too, without a word. `site-key add` was run
in place in `bundles/NAME/`, and the next `cert issue` in the main folder deleted the only copy of the new key. No record is at risk, since a site key is not used
until every keeper has it, and `site-key cancel` ended the change. The operations guide now says to work in a copy.

## A key that was put there by hand is never destroyed

An update now replaces or removes a key in a bundle only if this folder has the same file, or has issued a certificate for that key. Otherwise the `cert` commands refuse
before they change anything, and name the file. A command that has committed a change goes on, leaves that bundle as it is, and says so: a stray file must not hold up a revocation.
`TestAKeyThatWasPutIntoABundleIsKept` fails without this. **Cost:** a former site key in a bundle that is no longer a keeper's has to be deleted by hand.
