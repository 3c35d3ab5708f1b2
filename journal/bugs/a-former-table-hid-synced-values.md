# RC6: a recycled value file's former table hid synced values

**How it showed.** In the simulator (seed 243801) and in unit tests. A value file got the serial number
of a former one together with its bytes. After a crash the former table hid synced values, and a losing
term's frames counted as values. Comparing the table with the first frame had closed only part of that.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Only the owner and the serial number told files apart, and serial numbers come round after a restart.

**Fix.** The [salt](a-clients-bytes-replayed-as-an-entry.md). The comparison with the first frame is gone,
and so is the rule that files retired before an opening are not recycled after it. A value file that a crash
left open is now cut after its last frame, so it no longer keeps the deleted records of its former life.

**Tests.** `crates/storage/values/tests/former_files.rs` and `planted.rs`. The mutants are `no-salt-in-value-files`
and `keep-a-former-life`.

**Cost.** One truncation and one sync at a start, for each value file that was open.

**An independent attempt to break it.** By reading only: equal serial numbers, a file of another owner, and a crash during the cut. Nothing broke.
