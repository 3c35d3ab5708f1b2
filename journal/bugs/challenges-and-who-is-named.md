# K27: a discarder that was not named, and an honest acceptor that was

Both were suspected from reading, and both are real in the simulator. Neither was staged on real processes. The scripts are in `sim/src/story/audits.rs`.

**Who found it.** An independent search for bugs in 0acf3d4.

## Damage reported now and then

**How it showed.** An acceptor discards its fragments, and reports damage for all but one heartbeat in 21. It was not named in 30 s. With a period of four or five heartbeats it was.

**Cause.** Nobody is challenged for what it reports as damaged. A challenge for a value was then dropped, and another drawn four heartbeats later, so it could miss every pause in the report.

**Fix.** The challenge stays due, as one for a share did already, and leaves as soon as the report is lifted. After 1.05 s another value takes its place.
An acceptor that never lifts its report is still not named as a liar. It is shown as damaged, and is no spare.

**Tests.** `reporting_damage_now_and_then_does_not_hide_discarded_fragments`, `one_that_always_reports_damage_counts_as_faulty`, and the mutant `damage-skips-a-challenge`.

## Reads slower than the log turns over

**How it showed.** An honest acceptor that took 2.5 s for each read, under a log that turned over sooner, was named for not returning a share.

**Cause.** An answer for a slot that had been trimmed meanwhile was ignored, so each such challenge counted as unanswered.

**Fix.** The challenge is repeated even for a trimmed slot, and a late answer ends it without a finding, as for a value that has died.

**Tests.** `shares_that_are_trimmed_during_a_challenge_are_not_held_against_anyone`, and `one_that_never_answers_is_named_however_quickly_the_log_turns_over_until_it_does`.

**Cost.** While a whole log turns over in under about 17 s, an acceptor that discards shares can hold each answer back until its slot is trimmed. A leader cannot tell that from a slow disk.
Challenges for values that live longer still find it out, if it discards those too.

## An empty answer earned a pause

**How it showed.** `sim --seed 1036474 --liars` at 542e491c. An acceptor that withheld every share was challenged five times in 42 s, and was not named.

**Cause.** Each slot was trimmed before the empty answer came, and that ended the challenge like a sound answer: with a pause, eight times as long in an overload.

**Fix.** The pause is there to spare the provider's traffic and the leader's disk. An empty answer takes neither, so the next challenge follows after two heartbeats.

**Test.** `empty_answers_for_trimmed_slots_earn_a_liar_no_pause`. The seed passes too, but takes another course.

## What is still open

A liar that holds back every answer until its slot is trimmed looks exactly like the honest slow disk above. Only a leader that put off the trim could tell them apart.
The trim point is signed once for all acceptors, so one liar could then keep all seven from trimming, 17 s at a time. That is worse, and was not built.
`a_liar_that_answers_only_once_the_slot_is_trimmed_is_named` is expected to fail.
