# UH8: an acceptor was to be stopped before it had erased its shares

**Who found it.** An independent check of the operator's tools.

**How it showed.** `rebalance --drain` said to stop the acceptor, which kept all its shares for 5 s more. Stopped at once, it kept them for good. Once its `[[node]]` was deleted, `erase` no longer asked it.
So it was when `status` stopped listing a replaced one.

**Cause.** The acceptor dropped the shard at once, but its files waited 5 s to be recycled. Its status left those out, so `erase` too took it to be empty. And `rebalance` went by the keepers' word alone.

**A wrong guess.** That the acceptor heard of the move late. A wait for its status changed nothing, and a test by `inspect` passed, since that reads no such file.

**Fix.** An acceptor that drops all its shares has those files freed at once, and a retired one counts them until they are gone.
`rebalance` asks each drained node until it holds no shard. It waits for none that is away, and at most 15 s, so that a liar cannot hold it up. It names each that has not shown it.

**Test.** `a_drained_acceptor_has_no_shares_when_it_may_be_stopped`. **Cost.** None that was measured.

## The fix missed a log that had been trimmed (UJ4)

An independent check of it found that large values' shares still stayed for 5 s after any pass. Those below the trim point are dropped one write later, with the hard state, after the files had been freed.
They are now freed there too. The test is `no_file_lingers_after_a_retirement_whatever_the_trim_point`.

## What is still open

After `replace`, `status` stops listing the old acceptor by the keepers' word, and then has no address at which to ask it. It needs a moment to hear of that and to free its files, longer for a large shard.
There is no expected failure, since it would race with that moment.
