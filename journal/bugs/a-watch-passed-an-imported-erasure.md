# A watch passed an erasure that was imported (TI1)

**Who found it.** An independent check of the operator's tools.

**How it showed.** A client resumed its watch on the new cluster from before an erasure. It got neither the deletes nor a cancellation, and kept the patient.

**Cause.** An inherited erasure was stored as one that took nothing. That is right for a restore, which has no history. An import of one log has.

**Fix.** That import hands each erasure down with its revisions. A restore still does not: its rows come from several shards, whose revisions mean nothing to each other.

**Test.** `TestErasuresBeforeBetweenAndDuringRunsAreCarriedOver`.
