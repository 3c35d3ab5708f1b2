# A client on a slow link never got its response (CL1)

**How it showed.** With 2 Mbit/s towards the client, `etcdctl get --prefix` over 2 MB returned nothing in 60 s, after eight tries. etcd took 9 s.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The keeper's ping waited behind its own response, so it sent GOAWAY, and closed the socket 100 ms after the kernel had taken the last
byte. The client's next window update drew a reset, which threw the rest away. Three more limits mistook a slow link for a stalled client:

- Responses that shared the link were each dropped after 20 s without moving, though they only waited for their turn.
- The kernel could take megabytes at once, and then show no progress for longer than that.
- After the keeper's own link had been congested, a late pong drew a reset, even while the client was taking a response.

**Fix.** After its last answer the keeper shuts its half of the socket, and reads until the client closes, for at most two minutes
(`etcd-api/connection.rs`). A response may wait while its connection moves at 100 kbit/s (`cork.rs`). The kernel holds at most 256 KiB
unsent, and a connection whose backlog is draining is not reset (`net/backlog.rs`).

**Tests.** `TestAClientOnASlowLinkGetsItsResponse`, `TestResponsesThatShareASlowLinkAllArrive`, `a_client_that_is_taking_its_responses_is_never_reset`,
and `scripts/slow-client-link` with a kernel rate limit.

**Cost.** A client that never closes keeps one descriptor for two minutes more.

## An independent attempt to break it

**Broke: requests that share a slow link.** Of 100 puts of 30 KB, sent at once over 500 kbit/s, one got `the request's message was cut short`, and so did one of 400 of 8 KB.
It had waited 20 s behind the others. A request may now wait while its connection receives at 100 kbit/s, as a response may, and all 500 were done.
`TestARequestThatWaitsForItsTurnOnTheLinkIsDone` shows it. A client that wants to hold a call open gains nothing, since a byte every 10 s already did that.

**Held:** 2 puts of 1.4 MiB, and 14 of 200 KiB, at once over 500 kbit/s. **Not tried:** stopping a keeper under a slow client, and clients other than Go's.

## A keeper that is stopped

It waited 3 s for its connections, and so cut off an answer that needed eight. Waiting for as long as the answer moved broke the promise that a node stops within five seconds,
and [was undone](a-stop-within-five-seconds.md).
