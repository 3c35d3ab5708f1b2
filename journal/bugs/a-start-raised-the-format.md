# A start raised a folder's format (K171)

**Who found it.** The project's own journal admitted it, and an independent check of those admissions showed it.

**How it showed.** A node that had run the new release once could not go back, though `blindlog upgrade` was never run.

**Cause.** `stamp::claim` always wrote the newest format.

**Fix.** The stamp follows the protocol in force: v9 under 12, and v10 under 13. A running node raises it when it hears of the upgrade, and it never falls.
A folder of v8 still becomes v9 at its first start, since 0.1.0 cannot run beside a later release. `recover` makes its cluster at the newest protocol,
because the file that it is given may be older than the log.

**Tests.** `a_folder_keeps_its_format_until_the_upgrade`, and `scripts/rolling-upgrade`, which now uses the real 695f1ae6.

**A wrong guess.** With three shards that script hung, because 0.2.0 did start on a keeper's folder after the upgrade. The folder was the one that `dev` had left
in the administrator's directory, which no node had used since. The keeper's own folder had its new stamp, and the test now tries that one.

**A failure that is not traced.** With one shard the script passed one run of two. In the other, eight writes that were sent again after a leader's kill got ALREADY_EXISTS, and not their first answers.
The history was linearizable. That error is right once an answer's records are compacted, and this cluster keeps only 256 KiB of history, so that is the likely cause.
