# Half of the mutants, at 3a2db216

One worker on a crowded machine tried 240 of 477, from those least recently seen caught: the ones [of 63ed9be](mutants-against-the-check.md) that are not in `paxos`.
To save time each met only the test that [the safeguards](../docs/safeguards.md) name for it, or 300 seeds where they name a seed. **224 were caught, and 16 are undecided.**
Any mutant that this page does not name is still to be run.

## Undecided

These have not met the other tests or 30,000 seeds, so none is known to survive. `cargo run --release -p sim --bin mutants -- NAME...` decides them.

| what happened | mutants |
|---|---|
| **The named story passed,** so it no longer shows that the rule is needed. | `no-retained-log`, `drain-before-giving-way`, `stale-desire`, `lead-while-cramped`, `lead-with-fewer-values`, `keep-beyond-the-room`, `idle-disk-looks-well`, `repair-before-all-else`, `wait-for-a-slot-that-lost` |
| 300 seeds passed. | `answer-while-not-whole`, `resend-after-gap`, `keep-a-cold-write`, `backfill-what-was-redealt`, `truncate-in-memory` |
| The named test reported no failure in two minutes. It probably hangs. | `watch-outlives-its-right` |
| It no longer compiled. It has been rewritten, and not built since. | `deal-what-is-there` |

`cargo test -p keeper` did not build by itself, which would have stopped a full run at six mutants. That is fixed, and those are caught.

## Caught

| file | mutants |
|---|---|
| acceptor-log | promise-before-sync, vote-before-sync |
| acceptor-process | any-generation, forget-former-shares, fork-the-configuration, read-by-old-rights, unlocked-folder, unrevoked-certificate, watch-by-old-rights, write-by-old-rights |
| cleaning | alive-as-committed, alive-as-sifted, leave-the-feeder, retain-for-a-fixed-time, retained-log-on-disk, scouted-earlier, send-copies-again, send-values-again, take-queued-for-lost |
| clients | cheap-calls, files-are-not-budgeted, free-leftovers, free-tables, leave-nothing-free, no-part-of-admission, overdraft-for-all, read-while-blocked, room-by-arrival |
| copies | adopt-any-copy, ask-no-keeper, drop-copies-before-established, drop-copies-with-the-store, drop-copies-with-the-term, never-resend-to-the-backup, open-beside-slow-links, shares-before-the-backup, shares-before-the-sync, wait-for-slow-links |
| feeds | checkpoint-ahead-of-the-sync, never-repeat-the-last, obey-a-stale-feed, replay-the-uncommitted, trim-ahead-of-the-step, trim-without-the-commit-file |
| full-disks | budget-all-at-once, budget-for-each-shard, clients-spend-the-reserve, no-ceiling, one-release-a-round, outrun-the-releases, rebuild-without-room, refusals-take-slots, sweep-shuts-clients-out, wait-for-no-pass |
| liars | any-answer-will-do, name-for-a-stray, name-for-a-trim, no-challenges, no-copy-while-fetching, silence-will-do, unnamed-forger |
| membership | clean-before-the-trim, drop-the-leader, inherit-a-heartbeat, keep-a-stuck-newcomer, lead-from-a-hint, leave-before-the-newcomer, no-joint-step, retire-the-last-keeper, retire-unestablished, step-at-once, unverified-membership, wait-for-retirement |
| old-disks | keep-the-old-tail |
| provider-costs | free-calls, long-chains, read-in-debt |
| ranking | campaign-though-outdone, challenge-beside-leftover-jobs, counting-take-their-turn, cut-off-by-slow-promises, eager-lone-newcomer, fit-without-values, heirs-as-full, hung-beside-the-unfit, impaired-take-their-turn, large-entry-cuts-off, large-entry-unseen, lead-with-an-unwritten-log, lead-without-votes, loss-lowers-the-bar, never-hung, never-lossy, never-retested, never-slow-disk, no-gaps-on-a-congested-link, run-against-a-waiting-candidate, starting-take-their-turn, trust-an-inherited-verdict, two-can-blame-a-link, unfit-heirs |
| reads-and-writes | cache-for-all-stores, cache-the-uncommitted, no-receipts, read-before-applying, read-before-settling, read-on-an-old-round, read-unconfirmed, reply-before-commit, resend-after-any-term, resend-on-silence, resend-without-reply, stale-outcome |
| recovery | deal-afresh |
| secrecy | foreign-bytes, foreign-share, leak-into-a-share, leak-into-the-log |
| securing | cut-before-the-opening, cut-the-displaced, damage-skips-a-challenge, log-a-copy-without-values, nonsense-is-damage, open-before-the-copies, refill-beside-a-new-keeper, repair-without-watermarks, rot-takes-the-watermarks, secured-by-memory, secured-by-one-disk, terms-without-end |
| simulator-finds | long-queue, unpinned-chore |
| site-key | former-site-key-dropped-early, site-key-not-announced |
| slow-machines | any-shortage-costs-history, backup-next-door, dated-by-a-fallen-clock, declared-for-ever, declared-without-a-lease, directory-of-another-life, disowned-by-four, fetch-beyond-the-room, give-way-for-any-space, jumps-age, liars-kept-secret, link-outlives-callers-life, link-outlives-listeners-life, neighbour-stands-in, no-last-room, outages-do-not-age, page-asked-of-one-keeper, returns-age, search-in-one-job, second-life, status-ignores-refusals, wait-for-room-each-time, wait-for-room-for-ever |
| values | adopt-without-values, always-feed-values, any-block, any-old-tree, any-segment, any-table, apply-any-value, attach-before-the-flush, backfill-from-an-old-store, backfill-in-memory, backfill-unchecked, backfill-what-is-there, blame-for-a-release, challenge-only-at-random, challenge-the-newest, clean-before-the-census, clean-once-trimmed, compact-before-the-mark, digests-of-any-file, endless-scrub, entries-without-values, fences-settle-every-key, forget-what-was-kept, fragments-outlive-a-crash, fragments-outlive-a-truncation, gap-outlives-a-crash, hard-state-before-the-votes, inexact-totals, keep-a-former-life, keep-fragments-in-a-gap, keep-uncommitted-values, lack-unnoticed, mark-by-the-latest-state, miss-what-was-truncated, no-census-check, no-salt-in-segments, no-salt-in-value-files, no-value-challenges, outrun-though-on-time, pass-leaves-a-standby-behind, read-before-the-flush, recover-only-with-values, recover-without-values, release-finds-nothing, release-from-an-old-list, release-under-a-snapshot, rewind-a-watch, rotten-frames-unreported, sample-ages-while-leaderless, say-it-once, scrub-from-the-start, scrub-no-keys, scrub-step-for-each-file, serve-uncommitted-values, serve-values-unchecked, share-before-fragments, skip-a-new-row, slow-while-leaderless, stale-row-for-a-newer, take-any-value, trim-ahead-of-the-collector, trimming-left-uncommitted, truncated-values-live-on, trust-a-stale-footprint, unchecked-totals, unnamed-value-file, values-outlive-their-entry |
