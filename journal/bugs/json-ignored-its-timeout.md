# A JSON call ignored `Grpc-Timeout`

**Who found it.** An independent check of the clients, as a lead.

**How it showed.** A Lock or a watch with that header went on past it. etcd's gateway ends them.

**Cause.** With gRPC the client gives up by itself, so nothing in a keeper ended a call at its deadline.

**Fix.** The gateway gives the call up, with HTTP's 504 or a last line. A write's outcome is then unknown.

**Test.** `TestAJSONCallEndsAtItsGrpcTimeout`.

## A busy stream still outlived it

A check of that fix found this by reading. The timer was looked at only while the gateway waited for a response, and a watch with a slow reader always has one ready.
The deadline is now checked before each response. `a_stream_that_always_has_a_response_ready_ends_at_its_deadline` failed before.
