# Damage in a nightly run cost the times before it (BK16)

**Who found it.** An independent check of the backups.

**How it showed.** A restore as of noon was refused for a pack of the evening's changes.

**Cause.** A plan took all packs of the run that first reached its time.

**Fix.** It ends with the first pack whose dates pass that time and the scan.

**Test.** `a_time_needs_no_pack_whose_changes_follow_a_later_one`. **Cost.** None.
