# After an interrupted opening, `import` missed a quiet shard's writes (LD2)

**Who found it.** An independent check of earlier leads.

**How it showed.** The command was killed when some shards had opened, and the source served on. The next run reported success, with an old value.

**Cause.** It compared each source shard's revision with the highest of any, and did so after opening the remaining shards.

**Fix.** It compares every record, in open and closed shards, before it opens any further one. That needs nothing stored, so it also completes an opening that 0.2.0 began.
Every run also looks at the source's revisions once more after listing its leases, which can take seconds.

**Test.** `TestNoFurtherShardOpensAfterAWriteToAQuietShardOfTheSource`. **Cost.** If the source has changed, the half-open cluster cannot be completed, and the import needs a new one.
