# An erased key's name stayed as the bound of a large delete (K126)

**Found by** a reading of the code, and shown by an independent check of the admitted limits.

**How it showed.** After `erase`, a backup's watch was sent `patient/7/hiv-test` as the end of a range.

**Cause.** A finished delete keeps its bounds while its revisions are in the history.

**Fix.** The erasure's last step widens such bounds to those of the prefix. It first waits for a delete that is under way and has such a bound, since widening that one would take later records.

**Tests.** `an_erasure_takes_its_keys_out_of_the_bounds`.

**Cost.** An erasure may wait for that delete.
