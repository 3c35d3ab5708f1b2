# A patient who was erased during an import could be read in the new cluster (UP2)

**Who found it.** An independent check of the operator's tools.

**How it showed.** A read at an earlier revision returned the record, and `erase --status` said that nothing had been erased.

**Cause.** To a watch that keeps up, an erasure looks like deletes. `import` never asked for the source's erasures.

**Fix.** A copy with history inherits the source's erasures before its first row. If the source has more than the target, at a start, while it follows or at the switch-over, the copy is
cleared and made again. A copy from shards has no history, and inherits them at its end. The pass that follows inherited erasures takes the earlier rows off the disks.

**Test.** `TestErasuresBeforeBetweenAndDuringRunsAreCarriedOver`. **Cost.** Each erasure repeats the copy, and the certificate for a blindlog needs `admin`.
