# Bugs that the simulator found

All five were crashes or failures to make progress; no seed has broken a safety promise. (Three
safety bugs in recovery and admission had been [found by review](bugs-the-review-found.md) just
before it first ran. See [the simulator's own entry](simulator.md) for how close it came to missing
them.) Seed numbers are left out, because a seed changes its course with the code: each bug is kept
as a test that fails without its fix.

## An acceptor that had never held a share was taken for wiped

About 35 of the first 12,000 seeds never served again, with all seven acceptors up.

More empty disks than the budget allows were taken as proof that it had been exceeded, and made
the log wait. But an acceptor that has been out of reach since the cluster was created is empty
too. One of those and two wiped ones made three, and a slot left on two acceptors could then be
neither rebuilt nor freed, for ever.

- *Allow for the n - q2 acceptors that any commit can miss.* No change to the protocol, but three
  wiped disks would then pass for one, and an acknowledged write be dropped where we now wait.
- *Have the others remember.* Chosen. An Accept names the acceptors that have held a committed
  slot, and the ledger keeps that set. Only their empty disks are certain losses. It costs at most
  n ledger writes in a cluster's life, and made a special case for salvaged clusters unnecessary.

Fixed in 85a6f1a. Test: `an_acceptor_that_never_held_a_share_is_not_taken_for_wiped`.

## A keeper that started over was outrun by the trim point

5 of 12,000 seeds. A standby told to start over at the trim point took up to a heartbeat to
subscribe again. If cleaning had trimmed meanwhile, it was told to start over again, and so on for
as long as the load lasted. The simulator's tiny segments make this likely, but by arithmetic the
real margin is thin too: a 64 MiB segment goes every 200 ms at peak.

We thought of pausing cleaning, which a log at its bound cannot afford, and of holding entries
back for each follower, which lets a slow one fill the disk. Instead, a keeper that sends another
back to the trim point keeps its entries from there on readable for 3.5 s, once.

Fixed in 20b922b. Test: `a_keeper_that_starts_over_is_not_outrun_by_the_trim_point`. Its first
version passed without the fix, because in 42 simulated seconds the standby won the race by luck.

## A deposed leader's chore stopped the keeper

1 of 120,000 seeds. A chore was still waiting for a thread when its term ended, and the next leader
trimmed the entries that it was to read. "Trimmed" came back as a failed job, and the process
exited. A chore now holds a snapshot from the moment it is made.

Fixed in 734535c. Test: `a_chore_may_run_after_the_next_leader_has_trimmed_its_entries`.

## Under overload, one standby's writes always timed out

1 of 120,000 seeds. With a standing queue, the leader executes each write just before it would
refuse it, which was after half of the request timeout. That left no time to commit for a standby
whose clock ran twice as fast as the leader's. Such skew is far-fetched, but the margin was thin
for no gain: the wait is now a quarter of the timeout, which also refuses excess sooner.

Fixed in c08110c. Test: `an_overloaded_leader_still_serves_a_standby_whose_clock_is_fast`.

## Dealing an empty batch could abort the leader

1 of about 87,000 seeds, and the only failure that did not replay: alone, the seed passed. So the
cause had to be something that a seed does not fix, such as an address. An empty slice of a `Bytes`
keeps its pointer and lets go of the memory. A leader's first slot is an empty batch; read back
from disk for catch-up, it can point into freed memory that the share's own buffer is then given.
The cipher library checks input and output for overlap even when the input is empty, and refuses.
We did not catch the addresses in the act, but a test that arranges them fails with the same error.

Fixed in 146763e. Test: `an_empty_stripe_is_sealed_wherever_it_points`.

## Two in a million

The first run of 1,000,000 seeds (876bd6d) failed at 802,319 and 915,945: a healthy leader refused
every write for good. With the log at its limit, each client byte owes 16 of cleaning, and clients
wait until that is paid. In a tiny log the debt came to many passes, of which only the first could
free anything. It is now capped at one (8ee6ead, with a test in `cleaner.rs`). Both seeds then
passed, and so did the whole million.
