# A moment without one acceptor that has room erased all history (L7)

**How it showed.** One provider's two disks were just under the reserve, which stops nothing. A third acceptor was restarted, and seven days of history went for good,
on every keeper. So it was when only the leader's disk turned low, a second before it gave way to a standby with room.

**Who found it.** A tester of the core, on real processes.

**Cause.** One flag both refused puts and dropped history. It is raised whenever the acceptors that vote at this instant have no quorum with room. A refusal costs little, but a sweep cannot be undone.

**Fix.** History has a flag of its own, decided in `keeper/term/shortage.rs`. It goes at once only if no return or takeover could help: the acceptors that say they are low leave no quorum,
which two liars cannot claim, or every keeper is low. Otherwise it goes after puts have been refused for a minute without a break.

**Tests.** `TestAPassingShortageOfSpaceCostsNoHistory`, whose two cases failed before, and the story `history_is_dropped_only_once_an_acceptor_with_room_has_been_away_for_a_minute`.
The mutants are `any-shortage-costs-history` and `wait-for-room-for-ever`.

**Cost.** If disks fill while a machine is down, deleting records may make room only after that minute, or after a Compact. An outage of over a minute beside low disks still costs the history,
as the runbook says: without that, no delete would let puts resume.

## The minute came again and again

A tester of this fix had one machine down while history filled the disks. Puts then stopped for a minute each time that they filled: 163 to 479 were saved in 170 s, where 1,835 were before.
A leader that has waited in vain within the last hour now drops it again at once. At first any drop counted, and another tester then lost fresh history to a restart of 2 s. The story goes on to show that, and the mutant is `wait-for-room-each-time`.
The minute is counted by each leader anew, so while leaders change more often than that, only a Compact drops history.

## A long shortage counted as a wait

**How it showed.** Three acceptors were low for over a minute, and one was then restarted with a larger disk. Within the next hour, a restart of 2 s of another acceptor erased all fresh history. A tester of the core found it.

**Cause.** The minute ran also while history was being dropped at once. When one of the three went away, the leader took that for a wait in vain. Each passing shortage then renewed the hour.

**Fix.** Only the time for which a shortage may pass counts, and only a whole minute of it starts the hour.

**Tests.** `TestALongShortageDoesNotMakeAPassingOneCostHistory` and `passing_shortages_do_not_prolong_the_memory_of_a_wait`.

**Cost.** While a machine stays down and history keeps filling the disks, puts can wait for a minute once an hour.
