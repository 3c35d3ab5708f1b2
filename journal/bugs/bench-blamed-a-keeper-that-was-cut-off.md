# UH4: `bench` called the silence of a keeper that was cut off a wrong answer

**Who found it.** An independent check of the fix of [TV2](bench-blamed-a-frozen-keeper.md).

**How it showed.** A keeper was cut off from the other nodes late in a run. With a `--timeout` shorter than the 10 s after which it ends its watches, their missing events counted as wrong.

**Cause.** Only an endpoint that failed the pool's probe was excused, and a keeper answers that without a quorum.

**Fix.** After the last answer, each watch that lags reads its patient on its own connection. If that fails, the watch counts as broken. A gap before its last event is still wrong.

**Test.** `the_watches_of_an_endpoint_that_is_cut_off_count_as_broken`. **Cost.** Such a run can end one `--timeout` later.
