# A keeper in mid-refill took the lead (SL1)

**How it showed.** A wiped keeper has the headers within minutes, and lacks values for hours. If it got the lead in that time,
nothing was served until it was full, beside two whole keepers. A restart of the other two was enough. So was a leader that was
low on space, since the half-empty keeper is the one with room.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Each rule had its own idea of who could lead. Heirs were chosen without regard to values, and a candidate that waited for values held on.

**Fix.** `keeper/keeper/fitness.rs` decides whether a keeper could commit a write now, and all the rules use that.
[The architecture](../../docs/leadership.md#replacing-a-leader) lists them. They also cover a keeper that lacks a few values
beside one that lacks most, and whole keepers that cannot hear the one that leads.

**Tests.** `AKeeperInMidRefillDoesNotKeepTheLead`, `APowerCutInMidRefill` and `AFullLeaderDoesNotGiveWayToAKeeperInMidRefill` on real processes.
In the simulator, `story/fitness_scripts.rs`, and about one seed in eight has a refill that outlasts elections.

**Cost.** Heartbeats have four more fields (peer protocol 8). A keeper that has lacked values since it started, and does not hear all the others,
campaigns 4.9 s later than before. A hung leader with only unfit heirs gives way after 3.5 s and not 1.4 s. A slow or full one does not give way to them.

## An independent attempt to break it

A leader on a slow link might starve its standbys of values, and so leave itself no heir. That was tried in the simulator, with values of up to 200 KB,
a trimmed log, links capped at 1 to 17 MB/s, and with or without a cut of 2 s just before. The standbys were never both unfit, and the lead moved
within 1.8 s. The three scenarios also passed beside the secured watermark, the census and the account of disk space.
