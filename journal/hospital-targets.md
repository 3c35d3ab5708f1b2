# The targets for a hospital, for upgrades and for applications

Times are from a quiet 32-core VM unless the linked entry says otherwise: ten nodes with the `larkspur` delays, records of 8 KiB, and folders in memory. S3 was not timed, nor backups on real disks.

| target | figure | verdict |
|---|---|---|
| **A hospital** | | |
| Keepers' disks are encrypted by default, also after an upgrade | [0.9% of CPU](encrypted-disks.md#what-it-costs) at 2,000 writes/s | Met |
| A backup at 500 MB/s | [525 over 12.3 GB](backups.md#ten-times-the-size), in one run; 443 and 512 over 3.3 GB; 455 to 491 over 1.2 GB | Met, narrowly, at the largest size. The limit is ours: more reads in flight gave 1,290, and were not adopted. |
| A restore at 500 MB/s | [480 over 12.3 GB](backups.md#ten-times-the-size), in one run; 449 and 482 over 3.3 GB | **Missed by 4%.** The leader's executor is the measured bottleneck. The hardware is not: puts reached 745. |
| At most 5 s behind at the peak | 1.3 to 1.7 s | Met |
| A backup adds under 10% to the peak's p99 | [15%, between 5 and 28](backups.md#what-following-costs): 45 to 50 ms | **Probably missed,** with all on one machine. No limit was measured. |
| Erasure ends in a set time, and tells when | [1.2 s, and off the disks within 12](erasure.md#speed); with `shamir` up to nine hours for 2 TB | Met |
| The trail is searched in seconds | [0.24 s among 1.5 million calls](audit-trail.md#what-it-costs); months at the peak would take minutes | Met at that size |
| It costs under 5% at the peak | [At most 3.2% of CPU and 2.4% of writes' p99](audit-trail.md#switched-on-and-off), at 95% confidence | Met |
| All ten machines lost | [With one shard and with three](the-drill.md) | Met |
| **Upgrades and installing** | | |
| Format v8 opens whole, and golden files pin each format | `verify/upgrade` and `golden`, in `./check` | Met |
| A rolling upgrade and a rollback, with no failed request | [169,211 requests, eight leaders killed](rolling-upgrades.md#how-it-is-checked), against a stand-in for the next release | Met |
| `import` at 20,000 records/s | [45,400 to 48,600](the-disk-alone.md#backups-and-imports); as history, 21,200 to 40,900 | Met |
| `cargo install` from a git URL and the Debian package are as fast as a checkout's build | [The same flags and allocator settings](#three-ways-to-build) | Met by comparing the builds. Neither was timed. |
| The systemd unit and the container file | There was no running systemd, and no container engine | Not run |
| **Applications** | | |
| A bundle of 10,000 operations and 32 MiB is one transaction | [0.5 to 0.6 s](whole-bundles.md#on-a-quiet-machine) | Met |
| It delays no other client: 300 resources, the mean of real patients | Their slowest put takes 26 to 28 ms, as without it | Met |
| The same for 32 MiB | 170 to 185 ms on a disk | **Missed, with a measured limit:** those bytes alone need 100 to 109 ms, and the put 27. |
| Deleting a large prefix works | A million keys in 9.6 s | Met. One revision of 200,000 holds other writes for 0.6 to 0.7 s, which is our CPU. |
| [Leases](leases.md), [shards](partitions.md), [rights and the JSON gateway](json-gateway.md) | In `./check` | Met |
| Kubernetes' storage tests, on one shard and on four, and its API server through a leader's death | [205 of 205](other-peoples-suites.md) | Met |
| Every `etcdctl` command works, or names ours | [All but `check datascale`](other-peoples-suites.md#others-run-once) | Met but for that |
| A thousand watches resume within 2 s | [About a second](the-cost-of-a-request.md#a-thousand-watches) | Met. Parts of W2 and W5 [stay open](../docs/known-issues.md). |

## Three ways to build

The package's machine code has the same SHA-256 as that of `cargo build --release`. `cargo install --locked --git file://…` built all 349 crates in an empty folder. Cargo gave the program the same
hash of profile, features and dependencies as in the checkout, and its machine code has the same length, 28,136,780 bytes. With `_RJEM_MALLOC_CONF=confirm_conf:true`, all three print the same allocator settings.

## By the documents

Ten processes with two shards were started from `init`'s bundles. These did as the manual says: undoing a delete, verifying a whole and a damaged backup, a stale one in `status`, rotating a disk key,
starting without it, erasing with a node away, searching and verifying the trail, restoring after the loss of all ten with a later erasure honoured, and importing from etcd.
No node's folder had a key or a value in the clear. Upgrades and S3 were left to their tests.

## Settings that wait for a restart

`apply` called a file in force even if nodes read the changed setting only at a start. `config/restarts.rs` now says which role reads each. It does not compile if one is left out, and a test holds the manual's marks against it.
Every command that commits edits prints the settings and nodes. It would be better if each node reported what it runs by, so that `status` could show a restart that is still due. That changes what nodes send, and was not built.
