# `import` trusted a check that was out of date (UP7)

**Who found it.** An independent check of the operator's tools.

**How it showed.** One run checked every record. The source was put back from a snapshot. A second run noticed, and was interrupted. The third opened the cluster without an acknowledged write.

**Cause.** The mark of the first check stayed in the target. The second run had followed the source beside its check, so the third found the last revisions alike.

**Fix.** The switch-over compares every record, in the run that opens the cluster. The mark only shortens the check before the operator is asked. A run that finds the last revisions
different stops before it copies anything. Clearing the mark would not have been enough: two histories can differ and still end in the same hundred revisions.

**Test.** `TestNoEarlierCheckIsTrustedAtTheSwitchOver`. **Cost.** Writers pause for one reading of all records: some 20 s for a million of 8 KiB, at the rate in the manual.
