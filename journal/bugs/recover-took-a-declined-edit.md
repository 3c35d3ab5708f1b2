# `recover` and backups took an edit that was declined (TI4)

**Who found it.** An independent check of the operator's tools.

**How it showed.** `apply` declined a short `audit_age`, which stayed in the file. `recover` took it, and the new cluster dropped the salvaged trail. `backup --show-config` printed it too.

**Cause.** Both preferred the file unless the log's version was higher, and an edit leaves the version as it is.

**Fix.** At the same version the backup stores the committed text, and `recover` takes the log's tuning and says so. It keeps the file's rights there, since an operator may have had no cluster left to take one away in.

**Test.** `TestAnEditThatWasNotAppliedIsNeitherBackedUpNorRecovered`.

**TL8.** A second check found the same with a quota in a `[[node]]`. Those now come from the log with the tuning, and the same test has one.
