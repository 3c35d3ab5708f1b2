# ST5, CL6: data, or strangers, used up a node's descriptors

**How it showed.** With four shards and a hard limit of 1,024 open files, all acceptors and two keepers stopped as data grew. With a limit of 4,096,
2,300 connections that each sent one byte ended the keepers. Both times the store took "Too many open files" for a failed disk.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Nothing knew the limit. Each folder kept 128 files open, the client and peer ports accepted without bound, a client could keep any number of connections,
and a keeper tied up some thirty sockets for each stream to a peer that never answered.

**Fix.** The crate `descriptors` divides the limit, which it reads afresh each time. [operating-details.md](../operating-details.md#open-files) has the shares.

- What a node cannot do without follows from its layout (`blindlog/src/process/open_files.rs`), and is planned again when shards move. Too low a limit is an error at start.
- Tables of the index are counted as they come, and the shares shrink. With fewer than 128 to spare the keeper is low on space, so puts are refused.
- All three ports are a `net::Port`: see [crowded-ports](crowded-ports.md). Callers with a certificate share their room by name, and revoked ones count as one name.
- A call has at most two further attempts under way, and all of those have one share.
- If a file cannot be opened all the same, the log and the values wait, and the index does as on a full disk.

**Tests.** `TestFourShardsStayWithinTheUsualLimitOnFiles` and `TestConnectionsWithoutACertificateStopNoKeeper` pass unchanged. The three tests of
`verify/scenarios/descriptors_test.go` failed without the fix: a start with 256 files, crowds at every port with 1,024, and no descriptor at all for two seconds under writes.

**Cost.** One `getrlimit` for each connection accepted and each file opened for reading. Under a low limit a keeper takes fewer clients than it could while all went well:
about 130 connections with 1,024 files, and 4,800 with 20,000. A layout that barely ran under its limit no longer starts. Speed was not measured.

**Not run.** An index so large that puts are refused for descriptors.

## K168: the tools did not know the limit

An independent check of the known limits listed two gaps. A move onto a machine whose limit was too low was not refused. And a keeper that lacked descriptors was only called `low on space`, which sent its operator to the disk.

Each node's status now has its limit, and whether that is too low. The check of a move's room holds the limit against the new layout, and `status` names it. A node of release 0.2.0 reports neither, and is taken to fit.
The tests are in `verify/scenarios/open_files_test.go`. It costs nothing.

Clients are still told `database space exceeded`. etcd's clients know that error by its exact text, and it rightly tells them that puts are refused while reads and deletes go on.
