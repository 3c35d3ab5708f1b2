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

## What is still open

A node with no directory takes the first life that it is told. If a stale keeper starts while fewer than five acceptors can disown it, an empty node may take the trial's, and must be wiped again.
An acceptor that has lost only its `directory` is such a node too. It takes three of those, among the five that hold a write, to put that write at risk.

A tester of this fix showed a worse case, in 9 of 10 runs with the stale keeper cut from the others, and 1 of 6 with no cut. It started after the others had dialled, and before they had founded.
The acceptors took the trial's life from it, and the sound keepers saved writes through them all the same. At their next start they stopped as disowned. Once their folders were moved away, nothing was served.

A link is checked against the life that its peer named in the hello, and at a first start neither end names one. The fix to try is to end such a link when its own node learns a life, so that it is dialled again.
That drops every link once at each first start, and there was no time left to test it. `TestAStaleKeeperDuringTheFirstStartStopsNoKeeperThatSavedWrites` is expected to fail.
