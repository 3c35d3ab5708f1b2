# gRPC straight on HTTP/2

**Problem.** A stock Go client resends a write that is answered DEADLINE_EXCEEDED or CANCELLED, and
tonic's server enforces `grpc-timeout` by itself.

**Options.** Only the last was built, so there is no comparison of speed.

1. tonic's server, with the header stripped before its timeout layer.
2. tonic's generated services on hyper, which has no such layer.
3. The `h2` library, with tonic only for encoding statuses.

With the first two we would still have needed a layer in front for three things: etcd's error for an
oversized message, UNIMPLEMENTED with a helpful text, and granting memory before a message is read.
That layer is about the size of the third option, since all our calls are unary. The third also sends
the leader's reply as it is: protobuf merges a field that occurs twice, so the keeper puts its own
header in front instead of decoding and encoding the response again.

**Two traps, found by reading.**

- `h2` resets a stream that is dropped unanswered with CANCEL, which a client reports as CANCELLED.
  So a stalled response is reset explicitly, with INTERNAL_ERROR.
- Calls that wait for memory keep their share of the connection's window. Were it smaller than all
  the calls' windows together, they could starve the calls that they are waiting for.

**Long reads.** A request does not show whether it is long: one patient and all patients are both a
prefix. So every read starts with a small budget, and one that exceeds it starts over on the same
snapshot in one of four lanes. Sizes are in the index, so a large Range finds out before it has read
any value.

**Checked.** 45,180 random requests, spread over three keepers, got the same answers as from etcd
3.4.23. That takes copying etcd's oddities: a sort target without an order sorts only the first
`limit + 1` keys; the check for duplicate keys overlooks open-ended deletes; nested transactions have
blank headers; Compact(0) succeeds once.
