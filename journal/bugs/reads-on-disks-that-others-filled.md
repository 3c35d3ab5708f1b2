# Reads stopped on disks that something else had filled (A17)

**How it showed.** Something else left three acceptors 100 MiB each, or left them or all keepers nothing. After a restart of the leader or of those acceptors no read worked until there was room.
With nothing free it sometimes took no restart. Nothing was lost.

**Who found it.** A tester of the core, and a tester of the operator's tools.

**Cause.** A term answers reads only once it has committed a slot, after those that it recovered. That takes one keeper's disk and five acceptors'. An acceptor that restarts confirms reads only once it has caught up.

- Under an eighth of its reserve an acceptor turned away every share, these too.
- With nothing free, no node could write them.
- An acceptor whose write found the disk full closed the shard, which is a restart.

**Fix.** The rules for reads are as they were. The nodes now find room for those writes.

- An acceptor gives up to half of what its real disk has left to an Accept that opens a term, or that comes before it is admitted. One that is over 64 slots behind the commit point does not:
  the log has gone on without it, and it needs that room to compact.
- Each node keeps a file, `data/NAME/ballast`, of 4 MiB, or a sixteenth of the reserve if that is less. Just before a write to its log, it gives up what the disk lacks for that write.
  It does not free all at once, since whatever filled the disk may still be growing. It takes the room back once half of the reserve is free.

**Tests.** `TestReadsGoOnWhenSomethingElseFillsTheDisks`, `story::full_disks::acceptors_give_their_last_room_to_a_new_leader_and_to_a_restart` with the mutant `no-last-room`,
and `the_last_room_is_not_for_an_acceptor_that_the_log_has_left_behind`. The simulator has no ballast.

**Cost.** 4 MiB of each disk, and one more look at the free space for each Accept that has shares. No format or message changed.

## The last room was spent without a bound

A tester of this fix found that each Accept took half of what was left anew. An acceptor that was being refilled grew to 113 MiB under a quota of 8. One that was restarted 56 slots behind spent the room
that it needed to compact, and deletes then freed nothing. Two tests had shown that, and e38e33a had changed them to pass: `a_full_disk_takes_no_shares_but_promises_and_the_trim_that_frees_it` and
`a_release_frees_a_full_disk_though_every_file_has_survivors`. They are restored.

A shard now takes at most a 32nd of the reserve in this way, until it has other room again or restarts, and none while it is being refilled.

## The ballast follows the load

Under any load of megabytes a second, more was in flight than 4 MiB took. The ballast now grows to twice what the node has written in one second, up to 64 MiB or a sixteenth of the reserve.
It never shrinks by itself. So a busy node holds 60 MiB more of its reserve, and an idle one, or a test's, no more than before.

The tests are `TestReadsGoOnWithTheUsualLoadInFlightAsTheDisksFill` and `it_grows_with_the_load_up_to_its_part_of_the_reserve`.

## What is still open

What was in flight as the disks filled must be stored before the next leader's slot. If that is more than the ballast and the free space take, or half of that on an acceptor, a failover still stops reads until there is room.
`TestReadsGoOnWithMoreInFlightThanAFullDiskTakes` shows it. That takes a burst far above the load before it, a small reserve, or over 32 MiB of shares in flight.
Recovery cannot drop those slots instead: four acceptors may hold them, and the three that say they do not may include two liars.

The same holds if a full acceptor that is needed lags by over 64 slots, or once the ballast is spent, which takes about a hundred failovers on a disk that stays full.
A file system that cannot set blocks aside, such as ZFS, gets no ballast.
