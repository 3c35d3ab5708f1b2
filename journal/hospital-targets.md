# The targets for a hospital, and for upgrades

Times are from a quiet 32-core VM: ten nodes with the `larkspur` delays, records of 8 KiB, and everything in memory. S3 and real disks were not timed, nor anything over 3 GB.
Backups, restores and imports were [timed again later](the-disk-alone.md#backups-and-imports): a restore then took 372 to 396 MB/s, and history met its aim.

## Backups, encrypted disks, erasure and the audit trail

| target | figure | |
|---|---|---|
| Keepers' disks are encrypted by default, also after an upgrade | [0.9% of CPU](encrypted-disks.md#what-it-costs) at 2,000 writes/s | met |
| A backup at 500 MB/s | [423 to 455](backups.md#measured) | missed |
| A restore at 500 MB/s | 223 to 241 with 16 MiB in flight; 64 MiB was not timed. The cluster alone saves at most 590 to 620. | missed |
| At most 5 s behind at the peak | 1.3 to 1.7 s | met |
| Under 10% more on the peak's p99 | Up to 40%, within the VM's own spread | missed |
| Erasure ends in a set time, and tells when | [1.2 s, and off the disks within 12](erasure.md#speed); with `shamir` up to nine hours for 2 TB | met |
| The trail is searched in seconds | [0.24 s among 1.5 million calls](audit-trail.md#what-it-costs); months at the peak would take minutes | met at that size |
| It costs under 5% at the peak | 2%, within the noise | not shown |
| All ten machines lost | [With one shard and with three](the-drill.md) | met |

## Upgrades and installing

| target | figure | |
|---|---|---|
| Format v8 opens whole, and golden files pin each format | `verify/upgrade` and `golden`, in `./check` | met |
| A rolling upgrade and a rollback, with no failed request | [169,211 requests, eight leaders killed](rolling-upgrades.md#how-it-is-checked), against a stand-in for the next release | met |
| `import` at 20,000 records/s | [31,000 to 34,000](import.md#speed) | met |
| The same as history | 10,000 to 17,000 with 16 MiB in flight | missed |
| `cargo install` from a git URL, and a Debian package | Both programs saved and read a record outside the checkout. Neither was timed. | met, but for timing |
| The systemd unit and the container file | There was no systemd or container engine to run them | not run |
