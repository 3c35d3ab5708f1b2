# A liar held up a value for good

**How it showed.** `sim --liars --seed 2233` at 3a2db216. No keeper had one committed value, and two honest acceptors needed it before they could vote.
The new leader waited for "the recovered slots to commit", and nothing was served.

**The cause.** A `Pull` asks three acceptors, and one more whenever one is overdue. So that a slow link is not taken for a slow acceptor, the wait counted only from the moment
when the acceptor answered a later round of heartbeats. A liar that repeats an old round, and ignores the request, is heard all the time and never overdue. So the third honest holder was never asked.
One such liar could stop any refill from acceptors, and any read that needed one.

**A wrong guess.** We first suspected recovery, which had taken the slot without its value. That is sound: the slot was committed, and three honest acceptors had its fragments.

**The fix.** The excuse now has an end: one stall (3.5 s), or the patience once more if that is longer. A request is still repeated only once it is known to have arrived, so a slow link gets no second copy.
On a link that takes longer than that, up to four more acceptors are asked for a first page of 64 KiB.

**Tests.** `liars_that_never_admit_to_a_request_hold_up_no_value_for_good` in the simulator, and the mutant `excuse-without-end`.
