# Membership through consensus

## The problem

Who held each share number was written in `cluster.toml`, which spread from node to node. Editions,
epochs, seals and three fencing rules tried to keep two versions from being used at once: a second
protocol beside Paxos. [Four checks in a row](moving-a-seat.md) each found a way through it. A fifth
restored a keeper with its old file, and lost acknowledged writes, served stale reads, and handed a
provider a third share. So we replaced it.

## The design

There are two kinds of state, because acceptors must hold one and must not see the other.

| | holds | lives | changed by |
|---|---|---|---|
| **Configuration** | What the administrator wants: the text of `cluster.toml`, with nodes, tables, rights and revocations. Also which provider and machine has been given which share number | A row in every shard's log, secret-shared like any record | A request to shard 0's leader, which checks it |
| **Membership** | Who votes in one shard now, who is joining, and its keepers | In the shard's signed `Opening`, on every acceptor, in the clear | That shard's leader, one step at a time, toward the configuration |

### The configuration

It has a `version`. The first leader of shard 0 commits its own file as version 0. Every later change
names the version that it was made from, and is refused if that is not the current one, so two
administrators cannot fork anything. Shard 0's state machine checks the change against the rules
of a layout and against the history of share numbers, and refuses it with the reason. Each other
shard's leader then copies the latest version into its own log, unasked. A command returns once every
shard has it.

The history is kept for the whole pool, since an acceptor has one share number in all its shards. A
number counts against a provider, and against a machine or address, from the version that first lists
it there. It stops counting once every shard's membership says that nothing dealt before it left is
still in the log.

Editing a node's zone or address moves no process, and nothing tells us whether anyone has. So an
acceptor counts at every place at which it was listed, until that generation is replaced or removed.
Letting the old place expire after a trim would reopen the swap of two zones: the process could still
be there, and still be sent shares. When a zone changes hands, its former shares count against both
providers.

A keeper checks a request against the latest version that it has heard of, and sends that number
along with a write. A shard whose log has a later one refuses it, and the keeper checks it again. A
read needs no second trip: its answer reaches only a keeper, which waits until it has that snapshot's
version, and checks again before it replies. So rights change at one point in each log, for a keeper
that was away too.

Every request asks for the log's version. As a row's head, that would be a lookup in the index for each
read, and one on the keeper's own thread for each batch, where a slow disk could hold up heartbeats.
So each batch states it, beside the trim point, for 11 bytes. It is stated with the cluster's id, and so
a log that `recover` has salvaged counts as having no configuration. What a write pays is one more
copy of its command and reply: 0.12 µs for 8 KiB, timed alone, of the [70 µs](cpu.md) that a call costs its keeper.

At first a keeper denied a call under whatever version it had, once it had tried for a second to confirm
that. A restored keeper could then deny a right that had been granted, and clients take a denial as final. Now
an unconfirmed denial becomes "no leader".

### The membership

A leader changes it by signing a new opening for its own ballot, with the next version. Openings are
ordered by ballot and then by version, and acceptors keep the latest. This is the logless
reconfiguration of Schultz, Zhou, Dardik and Tripakis (OPODIS 2021), with Raft's learner and joint steps:

    stable ──▶ learner ──▶ joint ──▶ stable, with the newcomer
       ▲──────────┴──────────┘ cancelled

- A step begins only when the last is **established**: a quorum under it has taken its opening, in this
  term, and every slot that was proposed before.
- A learner is sent its shares and has no vote. In the joint step a quorum is five of the old seven
  and five of the new seven. Any two neighbouring steps' quorums share three acceptors.
- A vote counts only from an acceptor that has the current opening.
- Phase 1 runs under the membership of the latest opening that the candidate has seen, and moves on
  whenever a promise shows a later one. No share leaves before it is complete.
- Recovery judges a slot by the old seven alone. Every quorum of the step before includes five of them.
- A retired acceptor erases its shares, and keeps the opening that retired it. So it sends any stale
  keeper onward.

We did not put the steps in the log's slots, as Raft does. A slot that has not committed may be
impossible to rebuild, and a new leader would then not know which quorum it needs.

Keepers need no joint step, since any keeper may safely lead. A newcomer takes a spare place, and the
one that it replaces leaves once it has caught up.

### The commands

A command saves `cluster.toml` only after the commit. If it is killed in between, the next command
recognises that version by a digest of the file and its path. `replace` issues the certificate after the
commit too, so two administrators cannot each start a holder of one generation.

The old `rebalance` drove each step, and waited for every node to say that it was well. So one acceptor
could keep a move from starting by claiming to be behind, or from ending by claiming to hold an old copy.
Now it commits tables and asks keepers only. A newcomer that never catches up still holds up the moves
onto itself, and each takes one of the `--at-once` turns until it is cancelled or drained. Turns go to
the newcomer with the fewest, so that it does not collect them all.

`--cancel` needs what a membership does not say: the old acceptor's zone, or which of four keepers is
new. The commands note that in a comment, which is committed with the file. A key would have needed a
second commit to remove it, and a local file would be of no use to another administrator.

### Starting, and starting again

`cluster.toml` only says where to ask. A keeper leads under a membership that a keeper has signed,
with one exception: the founders, which `init` signs into the file. So an edited file cannot
make empty machines pass for the cluster.

A node admits any keeper whose certificate the authority signed, unless it knows that key to be
revoked or that generation to be replaced. A certificate of a later generation is thus the
administrator's signed order, and new keepers can take over when both sites are lost.

Each node keeps a **directory** in its data folder: the latest committed configuration and established
memberships that it has heard of, or for an acceptor the public part. Keepers pass it on. It tells a
node which shards to run and whom to dial. It is a cache, and no safety rule rests on it.

## Simulating it

    cargo run --release -p sim -- --seating moving --liars --count 1000000

Each share number has two or three machines, and each keeper's place has two. An administrator commits
configurations through the log and waits for nothing: it replaces one member or all of them, cancels,
and moves numbers back. Directories spread unreliably, and are restored with the disks. Retired machines
keep running, and some never hear. Faults aim at the moment when a step is signed or established, and one
plot restores a keeper and lets it reach only the acceptors that know least. A liar may be an old holder
or a newcomer, and hides, replays or forges openings.

The [oracle](../crates/testing/sim/src/oracle/memberships.rs) counts quorums in its own way, by machine and by
opening. It requires that a step follows only an established one, that each term begins from the last
established membership or a later one, that no leader brings back a holder that had left before its
recovery, and that `clean_since` is true. After the storm the shard must serve with any two acceptors
down, and then finish the change. [Scripts](../crates/testing/sim/src/story/moves.rs) replay the failures of the
old design, and crash every pair of machines at every step.

### What it found

None of these lost a write or served a stale read. Each has a script.

| seen in | what happened | the fix |
|---|---|---|
| 1 seed in 35 | An acceptor had been called back when the news of its retirement arrived. It dropped its shares, and the leader's next heartbeat told it that it was caught up. | Retiring begins a new incarnation. |
| 1 in 60 | A keeper with no directory was shown an opening from before it joined, and gave up its place. If it was the last keeper, one lagging or lying acceptor stopped the shard for good. | A keeper with no place keeps asking the acceptors. |
| 1 in 2,000 | A step is sent as an empty Accept. If that was lost, the answer to the message before passed for its own. With no acceptor to spare, writes stopped. | An opening is owed an answer of its own. |
| 1 in 6,000 | A standby skipped several steps, and sent a write to the new keeper in the place where it had heard the leader. That one handed it back, which means that the term is over. The standby refused writes until the next election. | A place that changes hands has no heartbeat. |

Wrong guesses. We expected trouble in the quorums, and found all of it where a name or a place outlives
what it stood for. The first scripts for the first two rows passed without their fixes. In one, the oracle
did not hold a retired acceptor to the log; in the other, a spare keeper passed its directory on.

For the second row we first kept such a keeper running, apart from the others. That needed another patch, for two
old openings in one poll, and still failed when the old opening came from a restored directory (2 seeds in
54,000). The server's inquiry cures all three, so both patches went.

With liars, about one seed in 13,000 seemed to commit on too few votes. That was the oracle's fault: it had missed a
liar's vote that strayed in from the other shard.

### What it leaves out

- **The budget of two holds for every membership that there has been.** A stale keeper may ask any of them. A retired
  acceptor that is wiped and started again under its old certificate counts as lost, until it has heard of its retirement.
- A keeper with no directory needs a `cluster.toml` that lists it, and acceptors of which one has joined.
  The simulator restores only such files.
- The configuration's own checks, certificates and rights belong to the servers, and have tests there. So does the
  inquiry, of which the simulator has only a likeness.

## The recipes, before and after

An independent check wrote them as tests in `verify/scenarios/membership_*_test.go`, with stock commands only.
Each runs under load, and every answer is checked. This is one run of each against 391c1fb. All pass now.

| | test | at 391c1fb |
|---|---|---|
| M1 | `RestoredKeeperLosesNoWrite` | No leader in 90 s, with five acceptors up. The lost put of the first report did not recur under load: the shard stopped instead. |
| M2 | `RestoredKeeperAnswersNothingStale` | Stale reads; not linearizable. |
| M3 | `RestoredKeeperSendsAFormerHolderNothing` | `recover` made 5,436 revisions of provider-a's three folders. |
| M4 | `SwappingTwoZonesGivesNoProviderAThirdShare` | Likewise, 232. Now `apply` is refused. |
| M5 | `NoMachineIsGivenASecondShareNumber` | 200, from two machines. Now `replace` is refused. |
| M6 | `LostRightsAreLostAtEveryKeeper` | Reads were served, in three cases of four. |
| M7 | `TwoAcceptorsCrashDuringADrain`, `…AfterAnInterruptedDrain` | No write in 90 s, in both. |
| M8 | `AKeeperIsLostInMidMoveAndThen` | In two rows of four a shard saved nothing. In the others the move never ended. |
| M8 | `AnOlderCopyOfTheFileForksNothing` | **Passed.** It did not hit the instant at which the old design forked. |

One row of M8 first failed on the new design too, and the test was wrong. It cuts the restored keeper from the
others, and required writes through those. But the restored keeper had won the election, and was serving. The test now
requires a write through each shard's leader during the cut, and through every keeper after it. That failed once more,
with the two shards led on opposite sides: a keeper's first put under a prefix also marks that prefix in its own shard.
The test now sets `partition_depth`, under which nothing is marked. That dependence between shards was older than this design. [It is mended](checking-membership.md), and the test runs both ways.

## What the same check found in the new design

It found no wrong answer, lost write or leaked share. It found three ways to be stuck, and one false success.

- **A keeper that does not know that it is a member.** It was added by `rebalance`, and came back empty, with the
  file of that day. Only keepers pass the directory on, so with no other left the shard stayed down. Now a keeper
  that hears of no leader for a shard asks the acceptors for their openings.
- **A learner that never catches up.** One that kept breaking its session was neither silent nor current, and held
  the shard's only learner's place against every other move. Now learners take turns. Each turn is twice the last,
  and a learner keeps its shares in between, so a long log is no obstacle. Judging by progress would have let a liar
  crawl for ever.
- **Both sites lost, with the administrator's latest file.** Nodes no longer rewrite theirs, so a surviving copy may
  not know that a keeper was ever replaced. `replace --old-is-dead` then issued a generation that had been used. Now it
  takes the number from the clock. Asking acceptors would trust them, and needs a certificate that may be lost too.
  The same test then showed `status` calling the new keepers down: it went by the committed file, which lists the dead ones.
- **Taking another's change for one's own.** After a timeout, a command looked only at which file the latest version
  was made from. Two administrators can have the same text at the same path, and then `cert revoke` could report a
  revocation that was never made. It now compares the text too. This was found by reading. The test is `another_change_to_the_same_file_is_not_taken_for_ours`.
