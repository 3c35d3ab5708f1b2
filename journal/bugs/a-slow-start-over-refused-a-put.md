# A rolling restart refused a put while a keeper started over (K199)

**Who found it.** A full check on a crowded machine, in which `TestNoClientNoticesARollingRestart` failed.

**How it showed.** A keeper came back behind the trim point, and emptied its store. A put that reached it then got `no leader`, though there was one.

**Cause.** Requests waited only 0.7 s for the new store. Making it takes about twenty syncs, one after another, and so a second on a busy disk. [K197](a-takeover-lost-while-starting-over.md) met the same delay.
The refusal came after 1.0 s, which misled us for a moment: a run's first answers also wait for the mark of its start in the audit trail.

**Fix.** They wait 2.1 s, as they do for a leader with several shards. This is a wider margin: with syncs of 100 ms, 2 puts of 4 were still refused. A longer wait would hold streams and memory that other shards need.

**Tests.** On real processes, with syncs of 50 ms at the keeper that starts over, 4 puts of 4 were refused before, and 0 of 4 after. That check depends on the clock, so it is not in `./check`. The test that failed is unchanged.
