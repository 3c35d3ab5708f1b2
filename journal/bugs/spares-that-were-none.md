# `status` counted spares that were none (OP3)

**How it showed.** `status` offered two failures beside a standby that reached no provider, or nodes that were low on space, and one or two
crashes then stopped all puts. `rebalance` gave up working keepers for newcomers that could not lead.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** `status` counted every keeper that answered and had the site key, and every acceptor that voted. A move waited only for the newcomer's log.

**Fix.** Both go by [whether a keeper is fit](../../docs/architecture/repair.md#a-keeper-lacks-values), and has room. An acceptor that is low on space is no spare.
A keeper that misses some acceptors counts only as far as it would still have five. Room is not asked of the others when the keeper that leaves has none itself.

**Tests.** `AKeeperThatReachesNoProviderIsNoSpare`, `NodesThatAreLowOnSpaceAreNoSpares` and `NoKeeperMakesWayForOneThatReachesNoProvider` on real processes,
and `only_a_node_that_could_stand_in_is_a_spare` in `blindlog`.

**Cost.** A keeper's move waits while another keeper of its shard is unfit or low on space. An acceptor can lower the count by claiming to be low.

## An independent attempt to break it

The three scenarios passed beside the account of disk space, and reading the count found no case in which it offers too much. But `dev` could say `ready`
before a standby had reached every acceptor, when `status` would now offer fewer than two failures. It now waits for that too, for up to 3 s.
