# TO7: a stall on full disks moved the dates of earlier writes

**Who found it.** An independent check of backups.

**How it showed.** All clocks were right. Three acceptors had no free byte for over 1/32 of `history_age`, and the leader was then restarted. Every earlier write was dated later by the length of the stall, so `restore --at` left out writes that had been acknowledged.

**Cause.** A leap of the clock counts as [a clock that was set](dated-by-a-wrong-clock.md) if a leader was at work a moment before. A stalled leader says that it serves, but saves no reading of its clock.
The same held without a failover, while a full disk held up the housekeeping.

**Fix.** A leader is at work as of its last run that did the housekeeping and has committed. Its heartbeat says how long ago that was, in the field that standbys already had, and they go by that. An executor adds up the time over runs without housekeeping.

**Tests.** `a_stall_on_full_disks_moves_no_date` in the simulator, and `old_dates_stay_while_a_full_disk_holds_up_the_housekeeping` in `records`.

**Cost.** No message changes. A leader of 0.2.0 still says that it is at work.
