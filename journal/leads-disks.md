# Leads on disks

| lead | outcome |
|---|---|
| Failed reads of the index at a start discard the store | [Fixed](bugs/failed-reads-of-the-index.md). |
| On full XFS, joins make restarts stop reads sooner | Refuted on real processes: the build before joining spends the same 252 KiB a restart. What joins did spend, and their partial copy, is [fixed](bugs/disks-without-inodes.md#joining-spent-the-ballast). |
| Full acceptors start no pass | [Fixed](bugs/full-acceptors-started-no-pass.md). |
| Cleaning's budget ignores the quota, so garbage costs the history | The history [stays while cleaning gains room](bugs/a-pass-cost-the-history.md). The budget is unchanged, so puts can be refused during that pass. |
| After deletes, only half as many small records fitted | Not reached. |
| The scrub passes over the index | [Fixed](bugs/the-scrub-passed-over-the-index.md) earlier. |
| The scrub passes over the keyring | True by reading, and left. Rot there shows at the next start, and costs that keeper a refill, as it would if a scrub found rot in its log. |
| A killed rotation leaves a `.tmp` file with a key | Keyrings were fixed earlier, and [the key file](bugs/a-key-in-an-unfinished-file.md) now. |
| One failed read of the keyring overwrites it | Fixed earlier, as AD1. |
| With `shamir`, values that do not decode count as present | [Fixed](bugs/values-whose-keys-were-lost.md). |
| Of two copies a release keeps the newer, unread | [Fixed](bugs/two-copies-of-a-value.md). |
| Value files of 0.1.0 keep old headers in their ends, past `erase` | Refuted by reading a8e91248: it cuts such an end or pads it with zeros when it closes a file, and cuts a file that a crash left open. Only a disk that refused the padding could keep a 32nd of a file. |
| A `redeal` during a refill rewrites all headers again and again | Not reached. |
| After an import, a watch from the compacted revision scans all versions | Not reached. |
| The page cache's size is read from the root cgroup | Not reached. |
| A short outage passes for a clock that was set | Its kin on full disks is [fixed](bugs/a-stall-that-moved-dates.md). The case itself did not show in one run with a `history_age` of two minutes: nine pauses and restarts of 2 to 4.5 s, of all keepers or all acceptors, moved no date. |
| K106 | [Fixed](bugs/a-start-with-the-clocks-ahead.md) earlier. |
| K134: a full ZFS, or btrfs with snapshots | [Reproduced on btrfs](bugs/limits-that-df-hides.md), and open. ZFS was not run. |
| K162 | It is in the known issues, and was not worked on. |
| K168 | The move was [fixed](bugs/descriptors.md) earlier. The error's text stays, since etcd's clients match it. |
| A17: a user's disk quota | [Reproduced with a btrfs qgroup](bugs/limits-that-df-hides.md), and open. |
| K167: a node that starts empty keeps its file's reserve | [Fixed](bugs/a-declined-quota-stops-puts.md#the-reserve-of-a-node-that-starts-empty-k167). |
| Barely low disks with 200-byte records once lost all history | Did not show in nine runs on real processes, with keepers or acceptors at their quota. Each took one step, and kept 56 to 91% of the overwrites. Counting revisions misleads: one run kept 19 of 451, but only 34 had overwritten anything. |
