# `recover` took an old file's format and tuning (UP9, TC5)

**Who found it.** An independent check of the operator's tools.

**How it showed.** Wildcard rights became literal. The new cluster dropped salvaged history and audit pages by an outdated retention.

**Cause.** Only the `[[client]]` tables were taken from the log's later configuration.

**Fix.** So are `[tuning]`, and the format with what that asks of zones.

**Test.** `an_old_file_gets_the_logs_rights_with_their_format_and_its_tuning`. **Cost.** None.
