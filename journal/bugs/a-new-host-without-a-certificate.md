# `apply` did not say that a new host needs a new certificate (TJ3)

**Who found it.** An independent check of keys, rights and the configuration.

**How it showed.** The keepers' `client` hosts were changed, and they were restarted as `apply` said. No stock client could connect, and no command said why.

**Cause.** Nothing compared a keeper's certificate with its hosts.

**Fix.** `apply` names the `cert issue` that is needed, and `cert list` marks a certificate that lacks a host. `apply` does not issue it: a node takes up a certificate at once but moves only at a restart, so the two must be handed out together. `/ready` does not judge it, since clients may dial only a shared name.

**Test.** `a_keepers_new_host_calls_for_a_new_certificate`.
