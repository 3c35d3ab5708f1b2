# Attacks on HTTP/2 and TLS, and known advisories

`TestRawHTTP2AttacksHoldUpNoOtherClient` has a client with a certificate write frames and records by hand, on 64 connections to one keeper, while another client puts.
It tries rapid reset of reads, puts and watches, later resets, "MadeYouReset", CONTINUATION floods, HPACK bombs, floods of SETTINGS, PING, WINDOW_UPDATE, PRIORITY, empty and
unknown frames, a TLS record for each byte, empty records, key updates, tickets and warnings, and then all at once. No keeper ended, before the fixes or after.

**Who found them.** The author of that test.

| how it showed | cause | fix |
|---|---|---|
| Another client's puts took up to 2 s. | A connection yielded after 128 reads whatever they cost, and each connection had its own turn. | Names take turns of 1 ms on each thread, timed beneath TLS (`etcd-api/src/thread_share.rs`). |
| Resets took a keeper to gigabytes in seconds. | A call that is reset no longer counts as a stream, but its task was still queued or still in the keeper's queues. | One that is already reset is not begun, a connection has at most 2,048 tasks that have not begun, and a watch takes its room first. A call that is given up keeps 16 KiB of its name's room for half a second. |
| Beside such resets, puts took over a second. | A busy thread gave tasks that other threads had woken one turn in 31. | They get every second turn. |
| Single bytes among filler took 500 MiB in a second. | Each unread frame keeps the whole buffer that it arrived in, and flow control counts only the frame. | A call that waits copies its frames out (`inflow.rs`), and a short message is copied too. |
| By reading h2: a client that resets its calls and reads nothing leaves them queued for sending, uncounted. | | After 4,096 calls during which its answers never all left, a connection is not read until they have (`backlog.rs`). |

**Cost.** Two readings of the clock whenever a connection is polled, one more allocation for each call, and a copy of each message under 4 KiB. A name that gives up
over 16,000 calls within half a second is refused until that has passed. Speed was not measured.

Resets that went on still made a keeper grow. That had [two other causes](resets-that-go-on.md).

**Not run.** Floods of tickets or key updates from an acceptor to a keeper. By reading, those are charged to its allowance like all else beneath TLS.

## Advisories

`cargo audit` 0.22.2, with RustSec's database as of 21 August 2026 (1,225 advisories), finds no vulnerability in the 372 locked crates. Later advisories could not be checked.
The locked h2, rustls and rustls-webpki are newer than the fix of each advisory against them, among those the reset, CONTINUATION and empty-frame floods. There are three warnings.
`instant` is unmaintained. Two versions of `lru` are unsound if a panic unwinds through `pop` (RUSTSEC-2026-0253), and the release build aborts on a panic.

A search for attacks on etcd found CVE-2026-44283, in which a put inside a transaction read a record through `prev_kv`. By its rules, `etcd-api/src/rights.rs` counts that as a read at any depth.
