# SL2: a slot secured by a copy in memory

**How it showed.** With [the `secured` watermark](../stranded-slot.md) in place, we killed a leader and its backup over a stranded slot,
started the backup again, and then killed an acceptor. No more than two machines were ever down, and the log stopped.

**Who found it.** The author of the fix for SL2, by that trial.

**The cause.** A slot counted as secured once the backup had it in memory, and any one keeper had it on disk. A standby let its writes
gather for 20 ms, so a restart lost the copy that the word rested on.

**The fix.** A copy secures a slot only when the leader and the backup both have it on disk. The backup syncs at once, and says so
(`Message::Synced`). Shares wait up to 10 ms for that, so that they can bring the word along. While the backup's disk is behind they do not
wait, and five shares secure the slot instead.

**Tests.** `TestTheBackupRestartsBetweenTheCrashesOfTheLeaderAndAnAcceptor`, which failed in one run of two before, and the simulator's
`a_keeper_loses_an_unsynced_copy_and_then_the_other_crashes_with_an_acceptor`.

**What it cost.** Each write waits for the backup's sync, which used to lie outside its path. The backup syncs as often as the leader, and sends one more
message for each sync. If either's disk is slow, writes take two rounds.
