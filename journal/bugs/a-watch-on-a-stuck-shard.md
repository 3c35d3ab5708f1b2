# A watch on a shard without a quorum kept a client from watching any other (H3)

**How it showed.** With three acceptors of one shard frozen, Go's client watched a key there, and then one in a healthy shard. The second `Watch` never returned.

**Who found it.** A tester of the client API.

**Cause.** A watch that could not begin ended its call. That client creates its watches one at a time on one call, and on a new call asks for the same one first again.

**Fix.** If the shard has not answered for 3 s while another does, and the client has not asked for `hasleader`, the call goes on (`etcd-api/src/watch/mod.rs`). A watch with a start revision, which every resumed
one has, is created and waits for its shard as an open one does. One without is refused with `no leader`, since only the shard can tell where it begins. A cluster of one shard behaves as before.

**Test.** `TestAWatchOnAStuckShardHoldsUpNoOtherWatch`.

**Cost.** A new watch without a start revision on a stuck shard now fails, where Go's client used to wait. Watches that the client has queued behind it still wait once, until the shard has failed to answer.
