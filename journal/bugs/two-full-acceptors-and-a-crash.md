# K189: two acceptors without room beside a crash stop deletes

**Who found it.** A script of the simulator, with `STORY_SEED=7`. It was not run on real processes.

**How it shows.** Two acceptors are low on space, and one of the five with room dies. Puts that come in the next second use up the reserves of the two. Deletes are then refused with `too many requests`, also after the minute for which history is kept.
Reads go on, and nothing is lost. Deletes resume when the third acceptor returns.

**Cause.** The leader goes by the quorum with the most room, and counts the dead acceptor until its session ends. After that every quorum has an acceptor that takes nothing new, and dropping history needs a slot.
The script's reserve is 48,000 bytes. By reading, puts also fill the two while the other five are all up, whatever the reserve.

**Why it stays.** No fix was tried, for lack of time. Refusing puts for the sake of two acceptors would let two liars stop them all. A low acceptor could stop taking shares while the others commit without it, but it must then catch up before it votes.

**Test.** `puts_just_after_a_crash_leave_two_low_acceptors_room_for_deletes` is expected to fail. In its control the leader has noticed the crash first.
