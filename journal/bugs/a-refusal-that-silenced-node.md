# One refused watch silenced a Node client's others (W1)

**How it showed.** With npm's `etcd3` 1.1.2, a watch that spans shards was refused. The client's next watch then got no event and no error. If the refusal came while it was resuming its watches, those behind it were never resumed.

**Who found it.** A tester of the clients.

**Cause.** That library asks for one watch at a time. After a refusal it reports the error, but never goes on to the next in that call. etcd refuses only a watch that is denied or malformed, and we have more reasons.

**Fix.** With `grpc-node` in the user agent, the keeper sends the refusal and then ends the call with UNAVAILABLE (`Library::check_after_refusal`). The client drops that watch, and resumes the others in a new call.
Ending the call without the refusal would go round for ever, since the same watch would be asked for first.

At first the call ended at once. A tester of the fix then had a program ask again and again for a watch on a stuck shard. Each call ended before the resumed watches had sent a page, and one on a healthy shard got no event.
So the call now ends a second after the refusal.

**Tests.** `TestARefusedNodeWatchHoldsUpNoOther` and `TestOneRefusalAfterAnotherStarvesNoNodeWatch`.

**Cost.** Each refusal has that client's other watches disconnect and resume, and its next watch wait a second. If one of them is on a stuck shard, those after it wait 3 s more each time. A Node program that speaks gRPC by itself must do the same.
With the real library and a stuck shard, an independent check saw every event arrive, at most 5.1 s late. A new watch behind ten refused ones waited up to 21 s.
