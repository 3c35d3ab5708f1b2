# A full place was never pruned (TJ1)

**Who found it.** An independent check of keys, rights and the configuration.

**How it showed.** Scheduled runs with `--keep` had room for two and a half copies. The third copy began before the first was pruned, and every later run failed, even with `--keep 0s`.

**Cause.** A copy was given up only once the newest was whole, and only by storing an entry.

**Fix.** A run gives up expired copies when it takes over, once it has checked the last whole one, and prunes before it stores packs. If even its entry does not fit, it prunes first. A crash just then leaves times listed that a restore refuses by name, until the next run with `--keep`.

**Test.** `TestAnExpiredCopyMakesRoomInAFullPlace`.

**TL7.** A second check found that nothing was pruned once the unfinished copy had also fallen behind the history. A run now checks the last whole copy itself: `TestAnExpiredCopyGoesThoughAnUnfinishedOneHasFallenBehind`.
