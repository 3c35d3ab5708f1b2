# A running `import` followed a source that had been put back (UP15)

**Who found it.** An independent check of the operator's tools.

**How it showed.** The source came back from a copy, and passed the import's revision before that reconnected. The new cluster opened with an undone value, and without an acknowledged one.

**Cause.** A watch that was opened again checked only that its revision existed.

**Fix.** Every stream of changes, a backup's too, keeps a `Landmark`: hashes of its last hundred revisions. Before it hands on what a new watch has brought, it reads those revisions
again, and fails if the source shows a change that it lacks. Fewer changes are no fault, since erasures remove them. Watches that were opened within 200 ms of each other need no check,
which spares a busy backup one for each stretch. [The comparison at the switch-over](an-import-that-trusted-an-old-check.md) covers a difference that lies further back.

**Test.** `TestASourceThatIsPutBackWhileItIsFollowedStopsTheImport`. **Cost.** Up to a hundred revisions are read twice for each such watch.
