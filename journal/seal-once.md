# Sealing a value once

## The problem

A profile at the peak had 20% of all CPU in copying. A value was copied into its command, into its batch and into its stripes, and was encrypted
again each time that it was dealt. Three other things hurt more than the copies:

- Keepers stored values in the clear. A deleted record stayed readable until its file was compacted, which on a cold file is never.
- A value's key was only in its header and beside the value. A keeper that had lost the value searched all headers for the key.
- A backup or an audit trail at a provider would have needed a second encryption of every value.

## The sealed form

| option | for | against |
|---|---|---|
| **The dealt stripes end to end, behind a prefix of 16 bytes** | Fragments stay byte for byte what format v8 dealt. With `ssms` three of them are slices. | Keepers store the padding, 3% on average. A read takes three calls of AES-GCM. |
| One AES-GCM message, cut up afterwards | One call, and no padding on keepers | A second kind of fragment, for as long as any old value lives |
| A key for each disk, apart from dealing | Also covers names and small values | Each byte is encrypted twice more, and erasing one value stays impossible |

Only the first was built. The prefix has the sharing, the length and the key's fingerprint, so the same bytes serve in a command, a message, the
cache and a file, and nothing is encoded on the way.

**The fingerprints stayed.** The plan was that the seal would replace them. It does on a read, which has the row. But a refill, a backfill and the scrub go by
address and have no key, and 32 bytes for each live value would be 8 GB of memory at 250 million. So they still compare 4 bytes.
It follows that a value that one keeper's memory spoiled before its checksum was taken is passed on unopened. The first read then fails; before, it was a wrong answer.

**With `shamir` the key stays beside the value.** The second and third anchors are zeros sealed under the value's key, so dealing by address needs it.

| option | why not |
|---|---|
| Store all three anchors | Three times the disk |
| Look the key up | The index is by name, so each backfill would scan it |
| Derive the noise from a second key, and store that | It would work. But old values need the old derivation for life, and headers would have to say which. Left for later. |

So with `shamir` a dead value is readable on a keeper until it is compacted, as before. The threat model says so.

## Folders of format v8

- **A value** was its key and then its plain bytes. It is told from a sealed one by its content: six bytes of magic and a length that must fit, where the old form
  has a random key. Reading seals it, which gives the bytes that were dealt. Going by the file's name instead would have needed that name at every reader.
- **Old files go by compaction.** The compactor passes each payload through a function of the keeper's, and takes an old file whenever it has nothing better to do, at 64 MiB/s.
  That reuses its safety across a crash and needs room for one file. Appending sealed copies as a repair does was rejected on paper: a compaction of the
  old copy gets a newer serial number, and would win. Old files are deleted and not recycled, or their records would lie on in the unused end of a new file.
- **A row** without a key has the offset and checksum of the key in its header. That is exactly the place of a small body, so the same code reads and caches it.
  The census notes such rows, and a leader that has any begins a pass over the headers. A standby's rows go with that pass. If only a standby has them, they stay until
  it leads or the log rolls, and each cold read there costs one more read of the disk.

On ten processes with 30,000 records of 8 KiB, all were read back during the conversion and after it. It was over within 8 s, and a folder went from 246 to 251 MB.

## A write that is sent twice

A command is sealed before it has a slot. If its slot is lost in a failover, the next leader would deal the same bytes at another address. That seals
nothing new under the key, but a provider could link the two, and the count of share numbers for each zone assumes that a new address is a new value.

| option | |
|---|---|
| Accept it | The audit's check that no key serves two addresses would have to go |
| The keeper seals again before it resends | Up to 512 MiB of work on the thread that carries heartbeats, in mid-failover |
| The leader seals everything afresh for its first ten seconds | A clock, and about 2.5 µs a put on the executor just when it has a backlog |
| **The write is marked, and the leader seals it afresh** | Costs only those writes |

The mark is lost if the new leader refuses the write as busy and the server tries the same command again. The threat model names that case.
The simulator's clients now seal as the servers do, and its oracle finds the twin at seed 19 if the mark is removed.

## What it gains

Microseconds for one value of 8 KiB that is not in the processor's cache, on one core of a quiet 32-core AMD EPYC VM. Three runs each, before and after.

| dealing to all seven | before | after |
|---|--:|--:|
| `ssms` | 4.8 to 4.9 | **1.8** |
| `shamir` | 13.6 to 14.7 | 10.9 to 11.3 |

Dealing with `ssms` now reads 8 KiB and writes 11. On a busy machine it took 1.2 µs, a plain copy of the value 0.45, sealing 1.0 to 1.2 and opening 1.4
(`cargo run --release -p dealing --example values`). So it takes under three times as long as one copy, and under 1% of a write.

**By itself it made the cluster no faster.** The same VM, `scripts/cost --rates 30000 --reads 0.5 --empty --records 100000 --dir /dev/shm`, at the commit that
first stored sealed values and the one before. At that commit the executor did the sealing, which has since moved to the thread that takes the request.

| µs of CPU a write | before | after |
|---|---|---|
| All ten nodes | 404, 397, 398 | 410, 409, 406 |
| Jobs, which deal | 16, 15, 15 | 12, 12, 12 |
| The executor | 13, 13, 12 | 18, 18, 17 |
| p99 of writes, ms | 57, 67, 51 | 80, 69, 55 |

Reads now decrypt, and keepers send and store 0.8% more. Opening straight into the response came later, and was not timed by itself.

## Where the copies really are

I expected our four or five copies to be most of that 20%. They were a twentieth. A preloaded library counted every `memcpy`, `memmove` and `memset` of 256 bytes or more
by its caller, in all ten nodes, at 2,000 inserts/s for 10 s. Bytes for each byte saved, one run each:

| | a8e91248 | now |
|---|--:|--:|
| Into the command, the batch and the stripes | 3.1 | **0** |
| rustls receiving: out of our socket buffer, into its queue, into the frame | 18.9 | 18.7 |
| rustls moving and regrowing its buffer, which shrinks to 4 KiB whenever it is empty | 18.4 | 18.2 |
| rustls sending | 5.2 | 5.1 |
| Into the disk's buffer | 5.6 | 5.5 |
| [The journal](one-sync.md), which copies only small batches | | 5.4 |
| All copies | 55 | 60 |

The third row takes all of `realloc`'s copies to be that buffer's, and counts moves of a buffer onto itself, which cost nothing. It should shrink as frames grow with the load.
Most of these copies stay in the processor's cache, so bytes overstate their cost: `memmove` was 5.6% of CPU at 4,000 writes/s.

Each byte crosses TLS about six times. The unbuffered interface of rustls 0.23 would save two copies of what is received, but by its signatures adds two to what is sent, since it
takes one slice and fills the caller's buffer from its own. A record layer of our own would remove nearly all, and was not written: it would guard every share. The next step is to
try rustls 0.24, which so far has only previews, or the kernel's TLS.

## What went wrong

- Weighing values by their sealed length moved the simulator's timing, and two stories failed. One was a real fault: a chunk of cleaning could pass its bound by a whole entry,
  and with the least reserve that filled the acceptors and stopped the log. The other story had relied on luck for its starting state, and now waits for it.
- `inspect` knew a keeper's file on an acceptor's disk by its plain text. Sealed values passed for fragments, until it learned their prefix.
- Letting `Transaction::put` take either form through `impl Into` broke every caller that wrote `.into()`. Sealed bodies got a method of their own.
