# Acceptors relay what keepers signed

## The problem

The first design believed whatever an acceptor said about ballots, votes, commit points and trim
points. An outside check showed what one lying provider could do with that and no other fault: make
keepers answer that records do not exist, lose an acknowledged write, and destroy a shard beyond
`recover`. We had patched two such lies before. A campaign went at most 1,024 ballots beyond what three
acceptors reported, and a trim point was passed on only if a sealed batch vouched for it. The check
got past both, the second by using a batch that was sealed but never committed. A third patch would
have met a fourth lie, so we replaced the design.

Seven acceptors with quorums of five is already the arithmetic for two Byzantine faults, and our
leaders are trusted. So no more machines or rounds are needed. It is enough that an acceptor cannot
make anything up.

## What is signed

| statement | says | signed |
|---|---|---|
| `Ballot` | a keeper campaigned with this | once a campaign |
| `Opening` | this ballot recovered this chain, and will put its own dealing in every later slot | once a term |
| `Watermarks` | under this ballot, the commit point, the trim point and the veterans were these | when they move, about once a batch |

We first planned to sign ballot, end slot and chain with every batch, and to store that as the vote.
But a leader's dealing id is fixed for its term, so its whole future log is known, by tag, the moment
that recovery ends. One signature can cover it. An acceptor's vote is then "I hold a prefix of this
opening's log". It may lie about how long the prefix is, and that does no harm: a slot that was never
dealt has no shares that open, so it is ruled out like any other.

That made the protocol smaller, which we had not expected:

- The accepted ballot of each slot is gone, with the code that restamped it. An acceptor truncates
  once, when it takes an opening, at the first slot where the opening names another dealing.
- Recovery no longer compares acceptors slot by slot. It takes the latest opening that verifies.
- A promise no longer carries a chain of the acceptor's own making, so nothing that a liar
  built is ever parsed for meaning. It carries two signed statements and one number.
- Both earlier patches are deleted.

Why the latest opening is enough: five acceptors voted for a committed slot, and three of them are in
any quorum of promises. At most two lie or forgot, so one reports an opening at least as late as its
vote. Each later opening contains the slot, because its leader recovered by this same rule.

## One key, and a public one

- **A MAC** would be cheaper, and keepers trust each other. But `recover` must tell a lying folder
  from an honest one when both sites and all their secrets are gone. It can do that with a public key
  from any acceptor's `cluster.toml`.
- **The keepers' TLS keys** rotate, and a statement must verify for as long as an idle acceptor keeps
  it. Keeping old certificates for that is a second history to get wrong.
- So there is **one Ed25519 key for the cluster**. Acceptors check no signatures: they hear only
  from keepers, over TLS.

The shard is inside each signature, and is checked after it. A statement from another shard is
therefore ignored without being called a forgery, because an honest acceptor can send one while its
seat moves.

## Doubting denials

Signatures leave a liar two moves: repeating something old, which is harmless, and saying that it
lacks a share. So a slot that cannot be rebuilt is free only if

    sound shares + unanswered + min(2, denials) < 5

An acceptor that claims a share and does not send it counts as unanswered. Before, recovery waited for
it, and so one liar could hold recovery up for ever. Shares that fail to combine count as at most two
sound ones, and the rest as certain losses. The groups that failed are remembered by acceptor and not by
content, or a liar could send a new forgery for each attempt.

Our first version counted by the largest group of acceptors that held the promise at one moment. An
independent review showed that two liars could choose that group, by answering one round and not the
next, so that it always lacked an honest acceptor. Now any such quorum may rule a slot out.

The design that we were given doubts only acceptors that are untrusted, unproven or damaged. We doubt
all. With two trusted acceptors it makes no difference: ruling a slot out takes three sure denials, and
`T + max(0, U − 2)` reaches three exactly when `T + U − 2` does, for `T` ≤ 2. The same sum gives five
confirmations for a read. So `paxos` need not know the zones, which change when seats move, and the
promise covers any two acceptors. A layout with three trusted acceptors could have had faster reads.

The price is that two honest crashes can leave a slot that is neither rebuilt nor ruled out. A
keeper's copy of the batch ends that wait, and `declare-lost` does if no keeper has one. A declaration
uses up the budget of doubt, and only for acceptors that have not answered. It is held in memory until
a leader serves: stored, it would weaken every later recovery.

## Reads by five

Three confirmations showed that no rival had five promises. Two of the three may now be liars, so it
takes five, and a read's floor at Larkspur moves from 10 ms to 20.

We considered confirming by the other two keepers instead, 2 ms away, since any rival must be one of
them. But a keeper forgets its campaigns when it restarts or is restored, and a former keeper may still
be running. Its "I have not led since" would need the same admission as an acceptor's vote, and while
membership is outside the log, nothing says who "both other keepers" are. We did not build it.

## Challenges

A provider that acknowledges and discards harms nothing by itself, but it silently uses up the budget.
So the leader asks each acceptor for a random stored share about once a second, deals it again, and
compares. It reuses `Fetch`, so the acceptor needed no new code. Large shares are asked for less often,
at 16 KB/s, because providers charge for what leaves.

Most of the design is closing the ways out:

| a liar could | so |
|---|---|
| answer only when it has the share | the same slot is asked for until it is answered; 15 repeats name it |
| report the share as damaged, or drop the session, once it is asked | that counts as a miss |
| look like ordinary rot | a miss adds 100 to a suspicion, a sound share takes away 1, and 500 names it |

After a miss, challenges come ten times a second until the suspicion is settled. An honest disk that
loses five shares before its own scrub finds any is named too, and deserves to be replaced. What is not
found is a loss of less than about one share in a hundred, or a provider that moves shares to slower storage.

A caught liar's votes still count. Safety already assumes that two lie unnoticed, and ignoring them
would only stop the log sooner. It is named, and `status` does not count it as a spare.

## Bounding what a liar costs

- Recovery counted only the bytes of shares' bodies, so empty shares were free: 4 GB in 10 s. It now
  counts each share's tag, and the whole reply for as long as any share of it is held, since they are
  slices of one buffer.
- The head of a reply may have 2 MiB. It was limited only by the frame, and grows tenfold when decoded.
- Each promise costs two verifications, so an acceptor that keeps ending its session gets 16 Prepares
  at once and then one a heartbeat. A ballot is verified only if it is higher than any known.
