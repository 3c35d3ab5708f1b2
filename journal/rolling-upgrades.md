# Rolling upgrades

## The problem

A hello had to name exactly the listener's protocol. The number had reached 12, and each rise needed all ten nodes stopped, at five companies.
The release that is running decides whether the next can be rolled out, so the mechanism must ship before there is a second protocol to speak.

## Options

| where the version in force is kept | for | against |
|---|---|---|
| Nowhere: each link takes the highest that both ends speak | No command | Two new keepers would write what the third cannot read, and nothing says when going back ends |
| In each shard's signed opening | It is ordered with that shard's slots | It changes `paxos` and a stored format, and links between keepers belong to no shard |
| **In the committed configuration** | It is in every shard's log already, reaches acceptors in the directory, and outlives the loss of all keepers | Nodes hear of it at different times |

| who raises it | for | against |
|---|---|---|
| The leader, once all nodes are ready, as in etcd | Nothing to forget | The time to go back ends with the last restart. A liar that claims an old release needs a timer to overrule it |
| **The administrator** | The operator chooses both when to go back and whom to leave behind | One more step, which `status` asks for |

## The rules

- A caller offers the version that it knows to be in force, and says whether it speaks the next. A listener hears it if it speaks that version itself, and the caller
  could speak what is in force. Requiring equal versions would not work: a node that was down learns of the upgrade only over a link.
- A link is dialled again when the version changes. So one connection has one protocol, and a node that was left behind is shut out at once.
- The committed line wins over the file's. With the higher of the two, a typing slip in a file that nodes reread would have stopped them all.
  The file counts only where the directory is too old for this release, so that a node that missed a whole upgrade need not be emptied.
- A rollback between the command's census and its commit is harmless: that node is one that was left behind.

## How it is checked

There is no next release, and a switch in the program that pretends to be one would test the switch. `scripts/rolling-upgrade` instead edits a copy of the source:
another number, one more protocol, and in that protocol one more byte on each connection, which breaks a link to a node that does not expect it.
With one shard and with three, 169,211 requests were all answered through some 60 restarts and eight killed leaders.
It takes a second build, so it is outside `./check`. The rule of the hello, the census and the refusals are inside.

Not shown: a change of the data format in a rolling upgrade. `stamp::claim` raises a stamp at the start, which is right for v8, whose upgrade stops all nodes.
The release that brings v10 must raise it only once its protocol is in force.

## The test's history was too short

Against the real 0.2.0, the test with one shard failed two runs of five: a write that was sent again after a leader's death got ALREADY_EXISTS in place of its answer.
The test kept 256 KiB of history, which its load turns over in about 40 ms, and the failing write was repeated 250 ms after its first try. An answer whose records are compacted is summed up by design.
With 32 MiB, eight runs of eight passed, with every answer required in full as before. History is still swept throughout, and the watchers now keep up.
