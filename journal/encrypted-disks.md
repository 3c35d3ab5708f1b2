# Encrypting keepers' disks

## The problem

[Large values were sealed](seal-once.md), but their keys lay in the log, the journal and the index, beside records' names and small values. With `shamir`
a key also lay beside its value. So a stolen or discarded disk gave away every record, and the manual could only say "encrypt it yourself".

## Where the cipher goes

| option | for | against |
|---|---|---|
| dm-crypt or fscrypt | No code | Needs root and the right file system, so it cannot be the default. Nothing is authenticated. |
| Under `Disk`, by sector | One layer for all our files | Values, 98% of the bytes, would be encrypted twice. The last block of a growing file is written again and again, which needs a new nonce each time, and the journal patches files by the byte. An authenticator breaks the alignment of direct I/O. The index does not use `Disk`. |
| **Inside the frames** | Checksums, torn writes, the journal and recycling see only other bytes | Frames show their lengths. The index needs its own way. |

Only the last was built. There is one kind of block (`segments/keyring.rs`), and it serves an entry, a table, a tree's manifest, a `shamir` value's key and the keyring itself.
An entry is cut into blocks of 4 KiB, because a cold read of one small record must not read and decrypt a batch of 1 MiB. A block costs 52 bytes.

## Nonces

| option | why not |
|---|---|
| The slot's number | A slot is written again after a truncation. |
| The file's salt and the offset | The salt has 64 bits. And a virtual machine that is cloned while it runs goes on in the same file. |
| A random nonce of 96 bits under one key | GCM then allows 2^32 blocks. With `shamir`, the peak writes that many in 30 hours. |
| **A key for each entry or table, from a random salt of 128 bits** | It costs an HMAC and a key schedule for each. |

The salt comes from the kernel each time, so it rests on nothing that a disk or a process remembers. Each block repeats it. So a part of an entry takes one read, and
a test can find and open every block in a file, even in a recycled one, without knowing the file's structure.

## The index

`lsm-tree` 3.1 opens and writes its files itself, and has no hook for a cipher or a file system.

| option | why not |
|---|---|
| Encrypt keys and rows before they go in | The tree must compare keys. Encryption that keeps their order gives most of them away. |
| Keep the index only in memory | 18 GB, and each start would replay the whole log. |
| The fork `coordinode-lsm-tree`, which encrypts | A second library of ciphers, and four major versions further on, while v8's tables must still be read. Judged by its list of features only. |
| Patch a copy of the library | Ours to keep up for ever. |
| **Write the tables and the manifest ourselves** | Chosen. |

That was less than it sounds. We already read tables ourselves, and did not use the library's memtable, cache or journal. It still encodes blocks and filters. New are the writer,
the choice of merges and the manifest. In return the checks on a merge's inputs went, with their marks on the disk and four mutants: the library opened tables by name and
believed them, while our merge reads the files that are already open, and a block decrypts only at its own offset in its own table. A new table is no longer read
through before its first use, and takes one descriptor instead of two.

One thing got later: a wrong block in a table is now found when it is read, by the census at the latest, and not at the opening.

## Keys

The disk key opens a keyring in the data folder, and the keyring's keys encrypt the files. Deriving everything from the disk key was simpler, but a rotation would
then have to rewrite the log and the index, and with `shamir` all 2 TB, while the operator keeps both keys. Now it rewrites one small file. It also adds a fresh key for what is
written after the next start, or else an old key with an old copy of the keyring would open the folder for ever.

- **A wrong key is not damage.** Damage makes a keeper discard its folder, and a mistyped key must not. The disk key's id is in the keyring's *name*, which does not rot. No such name: a clear
  error. The right name and bad contents: damage.
- **The keeper makes its own key.** `init` could have put one in each bundle, but then the administrator's folder holds them all, and handing out a bundle again would undo a rotation.
  It is not in `pki/`, which the systemd unit makes read-only.
- **The command is a flag, not a line of `cluster.toml`.** That file is committed, so any administrator could have run commands on the keepers.
- **`recover` writes a folder on one machine for another.** Its key, `pki/salvage.key`, travels in the bundle and counts as a former key. So the first start is a rotation.
- **A lost keyring takes `shamir`'s values with it.** A store that starts over keeps its values, and would have called itself whole with none that it could open. It now tries one first.

## Files of format v8

Old segments are copied out as a purge does, 2 MiB at each tick. An old table is a merge with one input. Old values were already converted by the compactor, but only when it had nothing else to do, which
under a lasting load is never. Conversions now take turns with compactions, and likewise with the index's merges. Old files are deleted and never recycled.

## The tests that look into files

Two dozen places search keepers' files, to see that a record has been erased or that `recover` revealed none. After this change they would all have passed
for the wrong reason, but for their controls. The Go harness now decrypts for them, with code of its own. The search for values' keys tries every 32 bytes of a folder against each value's fingerprint, and then
against its authenticator.

## What it costs

The aim was under 2% of the main job's CPU. Ten nodes and the load shared three cores of a busy VM, with the data in memory, so only shares are worth comparing.
`scripts/cost`, 8 KiB records, `ssms`, with cleaning under way.

| 2,000 writes/s, µs a write, two runs each | before | after |
|---|---|---|
| Keepers' flushers, which encrypt entries | 39, 43 | 50, 46 |
| Maintainers, which decrypt them for the scrub | 47, 49 | 56, 51 |
| Acceptors, which did not change | 294, 337 | 334, 316 |
| All ten nodes | 1,049, 1,162 | 1,161, 1,106 |

| 5,000 writes/s and 1,000 reads/s, `perf` samples, one run each | before | after |
|---|--:|--:|
| Flushers | 3,204 | 3,432 |
| Maintainers | 7,726 | 7,605 |
| Saving the index | 530 | 410 |
| Merging it | 330 | 369 |
| All ten nodes, about | 80,000 | 82,000 |

Held against the acceptors, the first comes to about 10 µs a write, or 0.9%. A batch has only six writes there, and each pays for its key. In the second the four rows together rose by 26 samples.
The peak was not measured, nor an index that is larger than its cache, where each block that is read is also decrypted, nor `shamir`, which pays a key and a copy for each value.

## What went wrong

- The simulator's oracle compared value files byte for byte, and so called every keeper with `shamir` incomplete. It now requires the key to be encrypted.
- A test of erasure counted on the library's moment of merging: it expected three dead keys to be still in the index.
- `promise-check` used the keepers' clear files as the control of its search. It would have stopped judging that promise, and not failed.
- Two tests of passing shortages set a quota by a node's file. Once [only committed limits cost history](slips.md) they could no longer fail, so they now commit it.
- The search after an upgrade failed once for lack of anything to find. A standby that started late had missed the first pass over the headers, and was killed just as it started over.
- An independent review found that `disk-key rotate` reported success on a rotten keyring. It also asked that a *missing* keyring stop the start. At first that stayed damage, since no key can cure it.
  But a copy that leaves out one small file is a likelier cause than a disk that loses it, and the same slip on all three keepers would erase every keeper's log at once. It now stops the start. A *rotten* keyring still costs a refill.
