# ST7: a `segment_bytes` of 4 GiB was accepted, and stopped the keepers

**How it showed.** A keeper panicked with `attempt to add with overflow` once a value file reached 4 GiB.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Offsets in a file have 32 bits. Segments were capped at 1 GiB, and value files were not.

**Fix.** `cluster.toml` refuses a `segment_bytes` above 1 GiB, with its line. The pace of releases and
checkpoints follows from the same setting, so capping it silently would not have done. `Values` caps its
files as well, whoever opens it.

**Tests.** `crates/storage/values/tests/large_files.rs`, `crates/cluster/config/tests/layouts.rs` and `TestLargeSegmentsAreRefusedOrWork`.

**Cost.** None.

**An independent attempt to break it.** The cap in `Values` and the refusal were read, and their tests run. Nothing broke.
