# PV6: a cluster that was wiped and started again believed statements of its first life

**How it showed.** A cluster was tried out, every `data/` was wiped, and it started again from the same file and keys. It took 20 writes. Then one provider
put back its two folders of the trial, and the keepers restarted. One acknowledged record was gone.

**Who found it.** An independent search for bugs in 0acf3d4 suspected it.

**Cause.** A signed statement names its shard, and the key names the cluster. Nothing names the life. The old opening had the higher ballot, so recovery took it for a later term.

**Fix.** A cluster has one life. Each keeper notes in `begun/`, beside its `cluster.toml`, that a shard has committed. A keeper that finds such a note, or hears of one from another keeper,
does not end recovery at slot 0. That is the rule for a commit that another keeper has told of, so `paxos` is unchanged. A file of a later version than 0 counts as a note for shard 0.
`status` says to restore, to salvage, or to run `init`. So a cluster that has lost every disk also no longer answers as an empty one.

**Tests.** `TestAFolderFromBeforeTheClusterWasWipedLosesNoWrite` fails without the fix. In the simulator, `a_log_that_has_begun_is_not_begun_again`.

**Cost.** A keeper writes beside its `cluster.toml`, and only warns if it cannot. A heartbeat has one more byte. To start over takes a new `init`, or for `dev` a new folder.
The test harness, which wipes what `dev` has set up, removes the notes.

## Statements name their life

**How it showed.** The author of the first fix found this by reading, and wrote its test. If the keepers' machines are set up afresh too, from bundles of version 0,
no trusted machine remembers the first life, and a write was lost as before.

**Fix.** Openings and watermarks carry a `Life`: the random nonce of the ballot that began the log. A life that three acceptors show began on the present disks,
since only two may lie. A term carries such a life on, or one of which it has recovered a slot, and else begins its own. Recovery keeps its notes by life,
and goes on only when at most one can have committed (`paxos/leader/lives.rs`). A life is ruled out by three witnesses of later ones, or by five that deny it.
Outside a term a keeper follows an unknown life only on three acceptors' word (`paxos/sightings.rs`), and so does `recover`.

Ballots that begin at the time of day would have been plainer, but a clock that had gone back would then cost writes.

**Two stalls that the fix caused, before it landed.**

- The model check found one with two acceptors down. Every term that recovered nothing began a new life, and two such lives could rule out neither. Now a genuine life is carried on.
  A new life still depends on keepers proposing nothing until a quorum has its opening. The model's other terms do not wait for that.
- By reading: one founder used to be enough to send an empty keeper onward, and now it takes three. So such a keeper also asks the acceptors that an opening lists,
  before it believes that opening (`keeper-server/inquiry.rs`).

**Tests.** `TestAFolderFromBeforeTheClusterWasReinstalledLosesNoWrite`, `TestEmptyKeepersFindTheShardThroughTwoFounders`, and an earlier life among the lying folders of `recover`.
Each fails without its part. The scripts `earlier_life_*` and `first_*`, and nine mutants. The model and the simulator take `--second-life`, and their liars then show an earlier life.

On real processes, 54 first starts were cut short up to three times each as their leader opened, half of them with the keepers cut off from each other.
Each then served within 2 s, with two acceptors down.

**Cost.** Up to ten bytes in each opening and watermark, also on disk. An empty keeper with fewer than three of its file's acceptors left takes some 4 s for each table that it is sent on from.
A folder of an earlier life counts as a liar. Beside one of them the log waits if two more acceptors are down, and beside two, if one is: no quorum would be left anyway.
One that is shown before the first commit can keep the log from beginning, since that looks like a log whose other disks were lost. Wipe it, or run `init`.
No fix is possible there: new keepers get the very same answers from a cluster that has lost all its other folders, and must then stop (L11).
