# A keeper that was stopped before its client port opened did not hand over

**How it showed.** A starting keeper waits up to 3 s for all its shards before it opens its client port, and may lead one of them meanwhile.
A SIGTERM in that wait ended the process at once, like a crash. The shard then waited for an election, and writes that others had forwarded had an unknown outcome.

**Who found it.** An independent check suspected it by reading. The test below confirmed it.

**Cause.** `serve` counted the wait as part of the start, during which a request to stop just returns.

**Fix.** From the moment that its shards are open, a keeper that is asked to stop retires, and answers what was forwarded to it, as it does later.

**Test.** `TestAKeeperThatIsStoppedBeforeItsPortOpensHandsOver` failed in two of three runs without the fix.

## A stop while a store was being opened

That fix left a stop abrupt while the stores were still being opened, though an earlier shard may be led by then. A first form of the test met that once in 16 runs.

A keeper now starts in two steps, so that `serve` has the host before any shard is open. Asked to stop in the second step, it opens no more stores, retires from the shards that it has,
and answers what was forwarded to it, within 3.5 s. With no shard open it exits at once, as before.

`TestAKeeperThatIsStoppedWhileItOpensAStoreHandsOver` holds up the second store with named pipes, and fails without the fix. It checks the handover, and sends no writes.
