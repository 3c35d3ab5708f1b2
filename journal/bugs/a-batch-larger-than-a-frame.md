# A large `batch_bytes_max` stopped the log for good (TG5)

**Who found it.** An independent check of the core and its disks.

**How it showed.** With 256 MiB, `redeal` made a slot that no frame could carry. Every write was refused from then on.

**Cause.** The setting had no upper bound.

**Fix.** A batch is closed at 32 MiB at the latest. A higher setting is not refused, because a log that has committed one must still open.

**Test.** `a_batch_is_closed_before_it_outgrows_a_frame`.
