# An acceptor forgot at a restart the rot that it had found

## How it showed

By reading, and then on real processes: an acceptor found a flipped bit while no leader was there to repair it. After a restart it reported no damage.

That breaks "rot is found within two passes" and "found and repaired unaided". The scrub [goes on where it was](scrub-under-load.md), so the repair waited for a further
pass, which is 33 hours for a terabyte. Meanwhile the acceptor took a place in the budget of two, and `status` showed nothing.

## Who found it

[An independent reading](../second-look-at-the-follow-ups.md#what-is-left-by-reading-only) of the follow-up fixes.

## The cause

Known damage was only in memory.

## The fix

After each step, the scrub notes the damaged ranges as the names of up to 64 empty files, and removes those that are repaired (`acceptor/damage_notes.rs`). After a restart it reads
those slots again first, beside its pass. A note is only a hint, so a stale or false one costs a read.

## The test

`TestAnAcceptorRemembersRotAcrossARestart`. Before, the acceptor knew of no rot 90 s after its restart.

## The cost

The scrub reads at up to three times its pace until the notes are checked. They are not synced, so a power cut may lose the last ones, and damage that a leader's read
meets is noted only at the scrub's next step. Such rot is found by the next pass, as before.
