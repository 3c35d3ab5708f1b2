# `bench` wrote among the patients by default (DF1)

**Who found it.** An independent check of the defaults.

**How it showed.** On a cluster in use it added made-up patients, and overwrote ten records whose keys had its form.

**Cause.** Its default prefix was `patient`, the one that `init` spreads over shards.

**Fix.** Its keys begin with `blindlog-bench/`. Where `--config` spreads only some prefixes over several shards, they begin with the first of those and `blindlog-bench-`, so that
the load still reaches every shard. Refusing a cluster that has other records was rejected: it would have to read every value first.

**Test.** `TestBenchWritesOnlyKeysOfItsOwnAndReachesEveryShard`. **Cost.** `--verify` of an earlier release's load needs `--prefix patient`.
