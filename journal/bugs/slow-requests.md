# A client without rights got everyone's reads refused (CL4)

**How it showed.** A client that could neither read nor write opened 66 connections to each keeper, announced 512 MiB of requests, and sent a byte
every 10 s. No keeper answered a read for the whole 50 s.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Every quota was by connection, and a client could have any number of those. The same gap was behind [CL7](a-clients-watches-filled-memory.md),
[CL11](idle-watches-and-forwarded-reads.md), and what was left of [CL5](lanes-for-long-reads.md) and [CL2](one-request-stops-all-keepers.md).

**Fix.** All that a keeper has for its clients is in pools that are shared by name (`etcd-api/pool.rs`, with the sizes in `quota.rs`). A name must leave a third
as much free as it holds. So one alone gets three quarters, and the next always finds room. Nothing has to be taken back, and there is no deadline that an
honest slow link could miss. Within a name, a connection leaves four times what it holds to the others, since clinics may share a certificate.
[The threat model](../../docs/threat-model/bounds.md#bounds-on-clients) has the bounds, and what they do not do.

**Tests.** `TestSlowRequestsShutOutNobodyBeforeARevocation` failed before, and now every read is answered. `pool.rs` has tests of the rule.

**Cost.** A keeper may hold 683 MiB of requests, and not 512, so that one name gets as much as before. A keeper serves at most 8,192 connections, which [names share evenly](descriptors.md).

No loss of speed showed for one name on 300 connections. These are single runs of `blindlog bench` for 8 s, with a whole `dev` cluster and the generator on four shared cores, so they show only that nothing collapsed.

| load | before | after |
|---|---|---|
| 6,000 requests/s of 8 KiB: writes' p99 | 66 ms | 44 ms |
| 20,000 requests/s of 256 bytes: writes' p99 | 105 ms | 73 ms |
| 60,000 requests/s of 256 bytes, which is overload: writes done each second | 16,498 | 19,402 |
