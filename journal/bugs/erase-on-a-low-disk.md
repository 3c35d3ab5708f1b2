# `erase` waited in silence on a nearly full disk (TE2)

**Who found it.** An independent check of the fixes to erasure and full disks.

**How it showed.** With a large delete stopped by a nearly full disk, `erase --no-wait` printed nothing for 40 s and more.

**Cause.** An erasure writes deletes, which such a disk holds back. The command sent its request again for two minutes, and once that was taken it polled without end. Only its last phase reported anything.
With `--yes` it also counted the records first, for a question that it did not ask, and that count waits for a large delete.

**Fix.** Every phase says each five seconds which shards are low on space or have no leader. `--yes` counts nothing. It does not go ahead of the other deletes, since the last room is cleaning's.

**Wrong guess.** It was first dropped as not reproducible. A disk that is only low is not enough: under a quarter of the reserve must be free.

**Test.** `TestEraseSaysThatItWaitsForRoom`.
