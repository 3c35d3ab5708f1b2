# Small commands that cost much

## The problem

A run of the executor took 4 MiB of commands, whatever they went on to do. A put with `ignore_value`
is 20 bytes, and writes the whole record again. An outside check took a leader to 8.8 GB with a hundred
such transactions.

`go test ./scenarios -run Floods`, in `verify/`, sends 128 transactions that each touch 30 MB. The
leader's peak, with ten nodes on one 32-core VM:

| each transaction | before | after |
|---|---|---|
| rewrites the records | 5,433 MiB; 16 done, 48 timed out | 682 MiB; 26 done, none timed out, the rest refused |
| returns the records | 3,784 MiB; all done in 14 s | 209 MiB; all done in 2.4 s |

## What is bounded now

A command's cost cannot be known before it runs, so the bounds are checked between commands. A run
overshoots by one command at most, and those that it did not reach go back to the front of the queue.

- **Batches and replies**: 4 MiB a run, or what is left of the window. Replies that wait for their
  commit count toward the window.
- **Reading**: 64 MiB a run, with a scanned row as 256 bytes. Comparing values returns nothing and
  writes nothing, yet one run of such commands could have held the executor for an hour.
- **Prefetching**: 16,384 keys and 16 MiB of values at a time. Nested transactions name a key in
  7 bytes, and prefetching it takes some 500.
- **One command**: the record store already refused more than 32 MiB. Another state machine could have
  made a batch that no link carries, which every leader would then have tried for ever. The executor
  now undoes a command of over 40 MiB, and its client gets `Refusal::TooLarge`.

## Replies outlive the window

Once committed, a reply waits for its client, and each connection could leave 16 large ones unread, or
256 of 3 MiB. We considered three ways to bound that.

| | why not |
|---|---|
| Count unsent replies toward the window | One client that stops reading would stop every write for 20 s |
| Reserve room for the largest possible reply, before each write | A compare-and-swap of 8 KB would reserve 1.5 MiB, and 2,000 are under way at the peak |
| Drop replies that find no room | The write has happened, and its client cannot learn that |

Reads had already solved it: try with a small budget, and start over in a lane if that is not enough.
A write now does the same. It is rejected, with no effect, if it would return over 256 KiB. The keeper
then waits for room, out of 192 MiB, and submits it again. Such a write takes two commits.

## Decoding

The quota for requests counted their bytes on the wire, and a nested transaction is some thirty times
that once decoded. It needs no right to write. So its operations are now counted before it is decoded,
and one with more than 512 waits for room. 128 of them took a keeper to between 981 and 1,483 MiB
before, limited by how fast the test could send them, and to about 500 after.

## What is left

*Superseded: clients now [take turns in the queue](bugs/one-request-stops-all-keepers.md), and a keeper's room and connections are [shared by name](bugs/a-clients-watches-filled-memory.md).*

With the floods kept up for 8 s, the leader peaked at 846 MiB, or 1,708 with `shamir`, whose shares
are three times the size. Transactions of 145,000 nested operations took it to 453 MiB.

- The queue is first come, first served. During those floods an honest writer had up to half of its
  writes refused as busy.
- Six connections that leave a 32 MiB reply unread hold up other large replies, for 20 s at a time.
- A keeper bounds each connection, but not how many there are. Each can hold 64 MiB of short replies.
