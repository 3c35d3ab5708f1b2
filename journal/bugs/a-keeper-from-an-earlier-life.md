# PV6: one keeper's folder from an earlier life overwrote the live log

**How it showed.** A trial ran, every `data/` and `begun/` was wiped, and the cluster took writes again. Then one keeper started with its folder of the trial.
If the trial's log had been trimmed beyond the end of the real one, all ten nodes took it within 2 s, and every acknowledged write was gone.
If it was only longer, nothing was served. If it was shorter, that keeper was catching up for good.

**Who found it.** A tester of the core.

**Cause.** [The earlier fix](a-second-life.md) doubts what acceptors show. Keepers are trusted, and nothing that they say named its life: not a directory, a heartbeat or a feed.
Openings were compared by rank and configurations by version, so the trial's rights could have come back too.

**Fix.** The keeper that commits the first configuration draws a random `life` for it. So it is in every store and every directory. Both ends of a link name theirs in the hello,
and no link joins two lives (`net/lives.rs`). That shuts every way in at once, for any number of such keepers, and `paxos` is unchanged.

- A node that has no configuration yet links to anyone. The link ends when it learns of a life that is not its peer's, and a directory of another life is ignored.
- A keeper stops, and says which folder to move away, once five acceptors name another life. It asks before it opens its port, so that it passes nothing on to an empty node.
- It also stops if a store and its directory differ.
- Nothing is erased by these rules. Liars can only cut their own links, and are too few to stop a keeper.

A rule in recovery was considered and not tried: it would have left the directory, and the sound keepers' stores, open to the trial.

**Tests.** `TestKeepersFromBeforeTheClusterWasReinstalledStopAndChangeNothing` fails without the fix. Two keepers come back with their whole folders, with no directory, and with the present one.
Three tests in `net`, and four mutants. In the tester's three cases the keeper now stops, and the others serve every write.
The older tests of a second life now remove the acceptors' `directory`, as a liar would, so that their old statements still reach recovery.

**Cost.** Up to ten bytes in the configuration, and a field in the hello and its answer. A keeper's start takes one more handshake, or a second if too few acceptors answer and the others are silent.
An acceptor with a whole folder of the trial gets no link until it is wiped.

## Acceptors sided with a stale keeper

**How it showed.** A stale keeper started after the others had dialled, and before they had founded. The acceptors took the trial's life from it, and the sound keepers saved writes through them all the same.
At their next start those stopped as disowned. Once their folders were moved away, nothing was served. That was in 9 of 10 runs with the stale keeper cut from the others, and 1 of 6 with no cut.

**Who found it.** A tester of the fix above. The other causes below were found by reading.

**Causes.**

- A link was checked against the life that its peer named in the hello, and at a first start neither end names one.
- A node's life was only in its `directory`. That came on another link than the shares, was saved up to 250 ms later, and counted as none if it was lost or damaged.
- Only shard 0's acceptors were asked, though a keeper may have saved writes through others.
- A starting keeper stopped asking once three acceptors had let it in, even empty ones.

**Fix.** A keeper names its life in a frame of its own on each link that it has dialled, ahead of every message that it sends once it knows one. The listener reads no further unless that life is its own.
If it has none, it first notes this one in the name of an empty file, and syncs the folder (`net/lives.rs`). A client's write is made only by a keeper that knows its life.
So every node that stores or passes on that write belongs to that life, also after a crash, and a keeper that has saved a write cannot be disowned within the budget.

The note and the directory each restore the other. A keeper is disowned only by five acceptors of every shard, and only those that name its life end its asking early.

To end such links and dial again was considered, and not tried: a write that was being forwarded at a first start would have had an unknown outcome.

**Tests.** `TestAStaleKeeperDuringTheFirstStartStopsNoKeeperThatSavedWrites` and `TestAcceptorsThatLostTheirDirectoriesDoNotSideWithAStaleKeeper` fail without the fix, the first only when its race falls that way. Three more tests in `net`, and two more mutants.
The two mutants of a link that outlives a life now remove the two ends of the new frame. Their test had an empty acceptor take a second life while a keeper of the first was linked to it, which it now refuses.
Tests that removed a `directory`, as a liar would, remove the note too. The audit's tap accounts for the new frame.

**Cost.** 22 bytes on each link, and one sync in the life of a data folder. No link is dropped.

**What no rule can tell.** To a stale keeper, empty acceptors look like its own after they lost their disks. So during a first start it may win them, before any write is saved.
With five, the trial goes on, and the other keepers stop. With three or four, nothing is served until the stale keeper is stopped and those are wiped. Shards on different acceptors may fall to different sides.
An empty node that it reaches while it is cut from most acceptors must be wiped again too. A new `init` rules all of this out.

## One provider vouched for a stale keeper

A tester of that fix found it. A starting keeper stopped asking once three acceptors shared its life, and in a pool one provider runs more than three. It then passed the trial's life to an empty keeper, which had to be wiped again.
It now takes three acceptors of one shard. The test is `TestOneProviderOfAPoolCannotVouchForAStaleKeeper`.
