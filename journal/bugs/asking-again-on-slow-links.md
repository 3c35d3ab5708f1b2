# SL5: what was still on its way was asked for again

**Who found it.** An independent search for bugs in 0acf3d4.

## How it showed

A wiped standby did not get 32 MB over 1.2 MB/s in 90 s. A wiped keeper that had to read 5 MB from each acceptor at 200 KB/s did not serve in 90 s.
A wiped acceptor took 28 s for 14 s of bytes.

## The cause

Each of these timers took a slow answer for a lost one. The copies then queued behind the original, and made the next answer slower still.

| who | after | did this | now |
|---|--:|---|---|
| `ValueFetcher` | 1.05 s | asked for 2 MiB again | It repeats the request under its first id, and only the first answer is full. |
| `CopyFetcher` | 0.2 s | had each keeper send 1 MiB again | The same. |
| the feed | 1.05 s | sent its last entry again | It sends `Fed`, which only says where the feed ended. |
| `Subscription` | 1.05 s | left its relay, and had the leader send the same | A relay whose feed came after all gets twice that time. |
| recovery | 1.05 s | ended the session, since heartbeats were queued behind a page of 4 MiB | Pages are sized to take a quarter of a second more than the fastest one (`paxos/page_size.rs`). |
| `ValueRebuilder` | 1.05 s | asked every acceptor for 2 MiB again, and dropped an answer that followed a copy | The same pages. It asks again once the acceptor has answered something later. |
| backfill | 3.5 s | sent its whole window again | The time counts from when a later round has come back (`keeper/term/delivery.rs`). |
| repair | 1.05 s | sent the shares again before they were written | The same. |
| challenges | 1.05 s | asked again for a large share | Only once the acceptor has been heard from since. |

A link keeps its order. So something small that was sent later, and arrives first, proves a loss, and no rate has to be guessed. That is why a lost
request or answer still costs about a second. A silent liar is asked again at most 14 s after its last request reached it, and nothing waits for it.

Forwarded calls have no timer. `Prepare` and the question for a read index are repeated, but they and their answers are small.

## What is still sent twice

These go to a second source, since a slow link and a hung disk look alike until the first answer.

- If a keeper's values take over 1.05 s, and four times as long as the last ones, the other keeper is asked too. Answers begin at 128 KiB, so that this is rare.
- The first time that a relay's feed takes over 1.05 s, the leader sends up to a window of the same.
- A leader asks all seven acceptors where three would do, both keepers for copies, and the acceptors for values that a keeper takes 0.2 s to give.

A page holds at least one slot. One that alone takes its link over a second can still cost a session, and is then fetched again with more patience.

## The tests

On real processes, all three of which failed before:

| test | the bytes need | before | after |
|---|--:|--:|--:|
| `TestAStandbyIsRefilledOverASlowLink` | 27 s | over 90 s | 37 s |
| `TestAnAcceptorIsRefilledOverASlowLink` | 14 s | 28 s | 17 s |
| `TestAKeeperRebuildsFromSharesOverSlowLinks` | 25 s | over 90 s | 32 s |

The scripts in `sim/story/slow_refills.rs` count the bytes on a slow link against those on a fast one. Before, values crossed 2.8 times, a feed 4.8, copies 12,
fragments and a backfill 1.9, and a repair 2.1. Now the most is 1.35, which includes the challenges of a longer run, or 1.7 with two keepers to ask.
The relay's patience and the challenges have no test of their own.

## The cost

`Request::Fetch` says how many bytes it wants, requests between keepers carry an id, and `Fed` is new. Recovery takes three round trips to reach its largest page,
and a standby four to reach 2 MiB of values. A keeper whose disk hangs while it serves values is left after four times its last answer, if that is over 1.05 s. None of this was timed at full speed.
