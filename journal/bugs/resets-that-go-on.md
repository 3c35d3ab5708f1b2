# Resets that went on made a keeper grow without end (CL12)

**How it showed.** Four connections that reset each thousand calls after sending them grew a keeper by 1,054 MiB in ten seconds.

**Who found it.** The author of the [tests of raw HTTP/2](raw-http2-and-tls.md), who suspected h2. The author of this fix found the second cause by reading h2, and the third in a profile.

| cause | fix |
|---|---|
| Nothing leaked: the allocator did not use freed memory again. A profile of page faults put 98% of them on the calls' tasks, which are freed at once. Their slabs merge into large free extents, and jemalloc will not split one that is over 64 times what it needs. It took fresh memory instead, and we have it [keep freed memory for five minutes](../pages.md). Any load that comes in bursts could do this. | `lg_extent_max_active_fit:63` in `.cargo/config.toml`. The same ten seconds now take 156 MiB. |
| A stream that is reset while it waits for the connection's window stays in h2's table until the connection ends. A client that never widens that window cost 900 bytes a call: 258 MiB after 300,000. | We count answers that are dropped unsent (`etcd-api/src/tables.rs`). After 256 the connection gets GOAWAY. Until it ends, each further one takes 2 KiB of its name's room for calls. The name was refused after 198,000 calls, at 77 MiB, and served again once it had closed the connection. |
| A call was charged 2 KiB, but its task alone takes 5. | It is charged 6 KiB, and a test holds the task to that. A name has 384 MiB, not 256. |

`etcd-api/src/backlog.rs` had seemed useless, since the first cause hid its effect. Without it, a client that resets its calls and reads nothing grows a keeper by 1,058 MiB in twelve seconds, and with it by 32.

**Tests.** `TestResetsThatGoOnLeaveAKeeperSmall` fails without the first fix, and `TestAnswersThatAreResetUnsentDoNotPileUp` without the second. The mutant `cheap-calls` shows the third.

**Cost.** A name may have some 60,000 calls at one keeper at once, where it had about twice that. A client that gives up 256 answers midway opens a new connection.
Each piece of an answer takes a reference count. Speed was not measured.
