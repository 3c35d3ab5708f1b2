# `status` hid a restart that was due (K167a)

**Who found it.** An independent check of the known limits.

**How it showed.** Only `apply` named it, once.

**Cause.** No node compared its settings with the committed ones.

**Fix.** Each does, by `apply`'s own rule, and `status` warns of it. An acceptor gives only yes or no.

**Test.** `status_shows_a_restart_for_as_long_as_it_is_due`.
