# A lower `log_bytes_floor` discarded the audit trail unasked (UP8)

**Who found it.** An independent check of the operator's tools.

**How it showed.** `apply` committed that edit without a question, and the oldest calls were gone in seconds.

**Cause.** The trail worked out its default size from three settings, and the list of dangers looked only at `audit_bytes`.

**Fix.** Both use `Cluster::audit_bytes_floor`, so any edit that lowers it needs a confirmation, a quota too.

**Test.** `every_setting_that_shortens_the_audit_trail_is_dangerous`. **Cost.** None.
