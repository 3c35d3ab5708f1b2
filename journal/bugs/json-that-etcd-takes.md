# JSON that etcd takes was refused (RV4)

**Who found it.** An independent check of the code.

**How it showed.** `60.0`, `1e3` and what the `base64` command prints got 400.

**Cause.** pbjson is stricter than etcd's reader.

**Fix.** They are put in their plainest form first. A float of 2^53 or more is still refused, since it may have been rounded.

**Test.** `what_etcd_takes_means_the_same_as_its_plainest_spelling`.
