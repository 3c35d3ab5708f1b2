# Two ways to make bundles that could not work

**Who found them.** The author of the fix for OP9, by following the runbook with an existing CA and with two administrators' folders.

## A CA whose certificates no node accepts

**How it showed.** `init --ca --ca-key` and `cert new-authority` succeeded with a CA named `DC=org, DC=hospital, CN=issuing`, or with one that has name constraints. Nodes refused every certificate that was then issued.

**Cause.** The library that signs keeps one value for each attribute of the issuer's name. Nothing verified what it had signed.

**Fix.** Before a CA takes over, and before each certificate is saved, a trial certificate is verified as a node would. The refusal says what to do instead.

**Test.** `production::a_ca_whose_certificates_nodes_would_refuse_is_not_taken`.

**Cost.** One more signature for each certificate.

## A folder without the present site key

**How it showed.** After another folder had changed the site key, this one made keepers' bundles without that key and said nothing. It did warn of a missing signing key or shard key.

**Cause.** The site keys were listed from the files that exist.

**Fix.** `cert issue`, `replace` and `site-key` say that the folder lacks the key that its file names.

**Test.** `production::a_folder_without_the_site_key_says_so_when_it_makes_a_keepers_bundle`.

**Cost.** None.
