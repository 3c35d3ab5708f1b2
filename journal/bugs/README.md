# Single bugs

These were found at 0acf3d4, or while they were fixed. Each is fixed, or open.
The README's [known issues](../../docs/known-issues.md) say what is left of those that are open or partly open.

- RC1, [a-clients-bytes-replayed-as-an-entry](a-clients-bytes-replayed-as-an-entry.md): a client's bytes were replayed as a committed entry. Fixed.
- RC2, [values-passed-on-unchecked](values-passed-on-unchecked.md): a client's bytes passed for other records' values. Fixed.
- RC6, K20, [a-former-table-hid-synced-values](a-former-table-hid-synced-values.md): a recycled file's former table hid synced values. Fixed.
- ST3, [misplaced-index-table](misplaced-index-table.md): one misplaced file on one keeper destroyed records everywhere, and an unreadable one ended a keeper at every start. Fixed.
- PV1, [whose-folder-it-is](whose-folder-it-is.md): one provider's folders made `recover` salvage a forged record. Fixed.
- OP2, [revocation-from-any-folder](revocation-from-any-folder.md): `cert revoke` succeeded, and the client went on reading. Partly open.
- CL3, [watches-end-with-their-rights](watches-end-with-their-rights.md): a revoked client learned which keys were written. Fixed.
- OP1, [a-configuration-too-large-to-fetch](a-configuration-too-large-to-fetch.md): a large configuration locked out every administrator. Fixed.
- CS3, [scrub-under-load](scrub-under-load.md): the scrub never came round under load. Fixed.
- [rot-forgotten-at-a-restart](rot-forgotten-at-a-restart.md): an acceptor forgot the rot that it had found. Fixed.
- SL5, [asking-again-on-slow-links](asking-again-on-slow-links.md): timers asked again for what was still on its way. Fixed.
- K4, [starting-over-twice](starting-over-twice.md): a wiped standby started over twice. Fixed.
- CL9, [expired-certificates](expired-certificates.md): an expired certificate still wrote. Fixed.
- OP7, [a-folder-of-the-wrong-role](a-folder-of-the-wrong-role.md): a keeper on an acceptor's folder denied every client. Fixed.
- OP11, [clock-ahead](clock-ahead.md): a clock that was ahead stopped history from expiring. Partly open.
- [clock-behind](clock-behind.md): after the fix of OP11, a clock that was behind erased fresh history. Fixed.
- L7, [a-passing-shortage](a-passing-shortage.md): a moment without an acceptor that has room erased all history. Fixed.
- L6, [sorted-over-shards](sorted-over-shards.md): a range over shards with a sort target and no order differed from etcd's. Fixed.
- [the-example-on-a-full-disk](the-example-on-a-full-disk.md): the `appointments` example wrote past its quota. Fixed.
- A5, [refusals-that-fed-themselves](refusals-that-fed-themselves.md): after the fix of SL3, small puts were refused for good. Fixed.
- L10, [an-import-in-an-outage](an-import-in-an-outage.md): after the fix of A15, large puts went unanswered in an outage. Fixed.
- L7, [dated-by-a-wrong-clock](dated-by-a-wrong-clock.md): what was written while the clock was behind expired early. Fixed.
- OP12, [secrets-left-in-bundles-and-open-folders](secrets-left-in-bundles-and-open-folders.md): bundles kept the keepers' keys, and `recover` left its folder open. Fixed.
- K21, [declaring-lost-beside-a-known-liar](declaring-lost-beside-a-known-liar.md): `declare-lost` was taken beside a known liar. Fixed.
- [a-compressed-folder](a-compressed-folder.md): `recover` refused an honest folder on a file system that compresses. Fixed.
- PV6, [a-second-life](a-second-life.md): a cluster that was wiped and started again believed statements of its first life. Fixed.
  - [three-machines-two-numbers](three-machines-two-numbers.md): after that fix, one provider's three machines could still vouch for an earlier life. Fixed.
  - [a-keeper-from-an-earlier-life](a-keeper-from-an-earlier-life.md): a keeper's folder of the first life still overwrote the log, and acceptors could side with it during a first start. Fixed.
- K32, [the-watch-test-that-failed-once](the-watch-test-that-failed-once.md): a test of rights failed once. Two faults of the test are fixed, and no leak was found.
- SL2, CS1, PC1, PC2, K1, K2, K5, [stranded-slot](../stranded-slot.md): a slot was stranded on two acceptors, also by [a copy in memory](a-copy-in-memory.md), and by [a term that was overruled](displaced-shares.md). Fixed.
- K3, [stranded-slot](../stranded-slot.md#what-still-stalls): `soak/4` stalled with two keepers and two acceptors cut off. Not fixed: four faults are beyond the promises, and nothing is lost.
- CS4, K15, [a-keeper-that-keeps-restarting](a-keeper-that-keeps-restarting.md): a keeper that had just started took the others' turn, and a repair held up catching up. Fixed. A gap still waits for the leader's census.
- K27, [challenges-and-who-is-named](challenges-and-who-is-named.md): a discarder was not named, and a slow honest acceptor was. Fixed.
- [an-honest-folder-called-a-liar](an-honest-folder-called-a-liar.md): `recover` named a folder that had only crashed. Fixed.
- CS5, [five-empty-acceptors](five-empty-acceptors.md): beside them a keeper guessed, and dropped writes. Fixed.
  - [a-wiped-latecomer](a-wiped-latecomer.md): it still did beside three, if one of them had joined late, or had cast only its first vote. Fixed.
- CS6, [wiped-disks-that-were-half-refilled](wiped-disks-that-were-half-refilled.md): a deposed leader forked the log. Fixed.
  - [a-refill-on-a-guess](a-refill-on-a-guess.md): it still could beside keepers that had restarted, and a refill that was cut short lost a write. So did one more wipe during a refill (L11). Fixed, but no fix can cover a restored disk beside two wipes.
- [a-liar-from-another-shard](a-liar-from-another-shard.md): `declare-lost` overlooked it, and dropped a write. Fixed.
- [too-many-terms](too-many-terms.md): an opening grew with every term, and a copy without its values could join a log. Fixed.
- SL1, [a-leader-in-mid-refill](a-leader-in-mid-refill.md): a keeper in mid-refill took the lead. Fixed.
- [a-leader-with-no-room-for-its-values](a-leader-with-no-room-for-its-values.md): it kept the lead for ever, beside keepers with room. Fixed.
- [pages-of-values](pages-of-values.md): a keeper asked the wrong keeper for each page, and for more than its disk took. Fixed.
- LG1, [a-long-search-for-values](a-long-search-for-values.md): new keepers passed the lead round for ever. Fixed.
- SL3, PC3, PC4, K6, [overload-on-slow-links](overload-on-slow-links.md): an overload of slow links or disks saved almost nothing. Fixed.
- [a-scrub-that-starved-writes](a-scrub-that-starved-writes.md): on a slow disk the scrub took three quarters of the rate. Fixed.
- [slow-disks-in-turns](slow-disks-in-turns.md): equally slow disks worked in turns, and saved 60%. Fixed.
- [a-real-disk-under-a-staged-one](a-real-disk-under-a-staged-one.md): a test of slow disks also measured the disk that other tests share. Replaced.
- [small-runs-on-slow-disks](small-runs-on-slow-disks.md): challenges and a budget that stayed small wasted disks of 1 MB/s. Improved.
- [a-cap-that-acted-as-a-cut](a-cap-that-acted-as-a-cut.md): a test of refusals failed through its relay's turns, or the shared disk. Replaced.
- SL3, [a-window-that-swung](a-window-that-swung.md): on slow disks the window swung sixfold, and left them idle. Fixed.
- SL3, [large-writes-on-slow-links](large-writes-on-slow-links.md): writes of 1 MiB were sent twice, and refused late. Fixed.
- SL4, CS2, [a-leader-short-of-votes](a-leader-short-of-votes.md): a leader that could commit nothing held on. Fixed.
- OP3, [spares-that-were-none](spares-that-were-none.md): `status` counted spares that were none. Fixed.
- ST1, [deletes-on-full-acceptors](deletes-on-full-acceptors.md): deletes on full acceptors stopped the log. Fixed.
- ST2, [keepers-filled-by-their-index](keepers-filled-by-their-index.md): keepers filled their disks with their own index. Fixed.
- RC3, RC4, [moves-onto-full-disks](moves-onto-full-disks.md): a move took the room of the shards that were there. Fixed.
- SL6, K28, [slow-reads-and-the-disk-bound](slow-reads-and-the-disk-bound.md): a keeper with slow reads, or an empty one to feed, passed its disk bound. Fixed, but for the next entry.
- [one-reserve-for-many-shards](one-reserve-for-many-shards.md): each shard could spend a machine's whole reserve, and a leader rebuilt values onto a full disk. Fixed.
- [what-the-ceiling-missed](what-the-ceiling-missed.md): a keeper still passed its disk bound by a few percent. Fixed, with the next entry.
- [an-heir-at-its-disk-bound](an-heir-at-its-disk-bound.md): a standby that its ceiling held back seemed quick, and was handed the lead. Mostly fixed.
- K28, [a-feed-that-fits](a-feed-that-fits.md): a standby was sent more than its disk bound had room for. Fixed.
- [a-refill-that-filled-the-disk](a-refill-that-filled-the-disk.md): a standby with slow reads fetched values until a write failed. Fixed.
- [a-cramped-leader-that-is-cut-off](a-cramped-leader-that-is-cut-off.md): a leader with no room kept the lead from keepers that it could not hear. Fixed.
- A7, [a-full-leader-that-is-cut-off](a-full-leader-that-is-cut-off.md): so did one that was only low on space. Partly open.
- A7, [a-hung-leader-beside-a-hung-standby](a-hung-leader-beside-a-hung-standby.md): so did a hung one that heard only a hung standby. Fixed.
- [a-stop-in-a-doubted-merge](a-stop-in-a-doubted-merge.md): after a `chmod`, an orderly stop during a merge cost a refill. Fixed, unless the two meet in one merge.
- [acceptors-and-the-disk-bound](acceptors-and-the-disk-bound.md): an acceptor with slow reads passed its disk bound. Fixed.
- [reads-that-wait](reads-that-wait.md): reads that waited for room stopped the writes at the disk bound. Fixed.
- [deletes-and-a-small-reserve](deletes-and-a-small-reserve.md): with a small reserve, a delete could be told to retry for ever. Fixed.
- [a-delete-that-waits-a-whole-pass](a-delete-that-waits-a-whole-pass.md): at the default reserve, a delete waited for over a minute. Fixed.
- K31, [releases-at-the-peak](releases-at-the-peak.md): acceptors heard of deaths more slowly than the peak makes them. Fixed.
- RC5, [one-quota-for-a-machine](one-quota-for-a-machine.md): one acceptor's second shard halved the others' quota. Fixed.
- ST6, [scattered-deletes](scattered-deletes.md): scattered deletes freed nothing. Fixed.
- ST7, OP10, [files-too-large-for-their-offsets](files-too-large-for-their-offsets.md): a `segment_bytes` of 4 GiB stopped the keepers. Fixed.
- PV2, [long-certificate-chains](long-certificate-chains.md): a chain of certificates froze a node's links. Fixed.
- PV3, [a-directory-from-an-acceptor](a-directory-from-an-acceptor.md): one frame took every keeper to gigabytes. Fixed.
- PV4, [floods-from-acceptors](floods-from-acceptors.md): well-formed frames stopped the log, and [a flood of handshakes](crowded-ports.md) kept callers out. Fixed.
- [three-hundred-connections](three-hundred-connections.md): under a limit of 1,024 open files, only half of the clinics got in. Fixed.
- [connections-that-were-once-busy](connections-that-were-once-busy.md): each kept megabytes that nobody paid for. Fixed.
- W5, [stalled-calls-on-one-connection](stalled-calls-on-one-connection.md): six watchers that read nothing silenced the others on their connection. Fixed, but some dozens still delay their large events.
- A5, [a-watch-that-outlived-goaway](a-watch-that-outlived-goaway.md): it kept its old connection for ever, and clients were locked out. Fixed.
- A15, [puts-that-waited-at-a-stop](puts-that-waited-at-a-stop.md): stopping a standby failed a quarter of an import. Fixed.
- [a-distant-client](a-distant-client.md): a client with over 750 ms of round trip was asked to reconnect every few seconds. Fixed.
- A15, [an-import-that-began-too-fast](an-import-that-began-too-fast.md): the first puts of an import waited too long, and were refused. Fixed.
- A12, [an-overload-on-one-connection](an-overload-on-one-connection.md): large writes that wait their turn could time out. Fixed by [one budget](../one-budget.md).
- A15, [an-import-beside-a-link-test](an-import-beside-a-link-test.md): one slow second had an import refused, or cut a put short at a stop. Fixed. A caller with under 12 s left is still told of it as an overload.
- L9, [responses-of-short-records](responses-of-short-records.md): responses of a ninth of the stated limits were refused. Partly open.
- L9, [refused-for-dropped-records](refused-for-dropped-records.md): a descending range was refused for records that it would not return. Fixed.
- A15, [a-port-that-opened-before-the-links](a-port-that-opened-before-the-links.md): a restarted keeper failed the puts that it should have forwarded. Fixed.
  - [a-stop-before-the-port-opens](a-stop-before-the-port-opens.md): a keeper that was stopped in that wait, or while it opened a store, did not hand over. Fixed.
- A15, [forwarded-puts-at-a-stop](forwarded-puts-at-a-stop.md): stopping a leader left puts on a slow link in doubt. Fixed.
- W4, [watches-at-a-lone-keeper](watches-at-a-lone-keeper.md): a keeper that led one shard kept silent watches on the others. So did one that reached only its own zone. Fixed.
- [stale-hand-made-openings](stale-hand-made-openings.md): a change of format left the tests' forged openings behind. Fixed.
- H3, [a-watch-on-a-stuck-shard](a-watch-on-a-stuck-shard.md): it kept a stock client from watching any other shard. Fixed.
- W1, [a-python-watch-that-was-dead](a-python-watch-that-was-dead.md): it was refused or cancelled, and its client heard nothing. Fixed.
- W1, [jetcd-skipped-its-backlog](jetcd-skipped-its-backlog.md): a watch lost events in a rolling restart. Fixed.
- W1, [resumed-one-past-created](resumed-one-past-created.md): so did those of Python's `etcd3aio` and Node's `etcd3`. Fixed.
- W1, [a-refusal-that-silenced-node](a-refusal-that-silenced-node.md): after one refused watch, a Node client asked for no other. Fixed.
- L6, [a-header-in-two-parts](a-header-in-two-parts.md): Node saw 0 for the ids in a header. Fixed.
- L3, [writes-that-node-sends-again](writes-that-node-sends-again.md): that client repeats a write whose outcome is unknown. Fixed for a timeout, and open for a broken connection.
- H2, [marks-that-recover-lost](marks-that-recover-lost.md): a range passed over a key whose mark was not salvaged. Fixed.
- H3, [a-denial-that-needed-shard-0](a-denial-that-needed-shard-0.md): one denied watch silenced a client's watches on healthy shards. Fixed.
- W3, [a-progress-request-in-an-outage](a-progress-request-in-an-outage.md): it was never answered. Fixed.
- W3, [progress-after-a-branch](progress-after-a-branch.md): a watch that had come to span shards was told of progress. Fixed.
- [edits-that-a-command-left-out](edits-that-a-command-left-out.md): `site-key` and `redeal` could succeed without applying them, and not say so. Fixed.
- [member-ids-after-a-removal](member-ids-after-a-removal.md): once a keeper had left, tools named the wrong leader. Fixed.
- W2, [resumed-at-a-compacted-delete](resumed-at-a-compacted-delete.md): a restart ends a watch from now on as compacted. Open.
- W1, [a-late-created-in-python](a-late-created-in-python.md): a Python watch got another patient's events. Partly open.
- W1, [a-cancelled-asyncio-task](a-cancelled-asyncio-task.md): so did one of `aetcd`, with no fault at all. Partly open, as that one is.
- W1, [a-timeout-while-connecting](a-timeout-while-connecting.md): so did one of `etcd3` that timed out on a new connection. Narrowed.
- W1, [a-watch-id-used-again](a-watch-id-used-again.md): cancelling an old Python watch ended a new one in silence. Fixed.
- W2, [calls-that-jetcd-leaves-behind](calls-that-jetcd-leaves-behind.md): a Java client that had closed 512 watches got no more. Fixed.
- W2, [watchers-that-all-come-to-one-keeper](watchers-that-all-come-to-one-keeper.md): beyond 2,974 of one name, their watches ended for good. Fixed.
- CL13, [redeal-and-a-short-history](redeal-and-a-short-history.md): a watch at a standby was cancelled though it kept up. Fixed. Open at a keeper that is no member of the shard, when the leader changes.
- CL12, [raw-http2-and-tls](raw-http2-and-tls.md): raw frames held up other clients, and took a keeper to gigabytes. Fixed.
- CL12, [resets-that-go-on](resets-that-go-on.md): the allocator did not use freed memory again, and h2 kept streams that had been reset. Fixed.
- ST5, CL6, [descriptors](descriptors.md): data, or strangers, used up a node's descriptors and ended it. Fixed.
- PV5, [a-hard-state-that-grows](a-hard-state-that-grows.md): one folder took `recover` to gigabytes. Fixed.
- ST4, [long-keys-in-memory](long-keys-in-memory.md): every long key stayed in memory. Fixed.
- ST4, [a-list-that-was-read-whole](a-list-that-was-read-whole.md): opening a table of long keys took as much memory as its keys. Fixed.
- CL2, [one-request-stops-all-keepers](one-request-stops-all-keepers.md): one request stopped all three keepers. Fixed.
- LG2, [deleting-an-emptied-range](deleting-an-emptied-range.md): a delete over an emptied range unseated the leader. Fixed.
- [a-rehearsal-that-ran-out-of-time](a-rehearsal-that-ran-out-of-time.md): on slow cores a large delete was refused each time. Fixed.
- CL5, [lanes-for-long-reads](lanes-for-long-reads.md): four clients kept all the lanes for long reads. Fixed.
- CL4, [slow-requests](slow-requests.md): a client without rights got everyone's reads refused. Fixed.
- CL7, K29, [a-clients-watches-filled-memory](a-clients-watches-filled-memory.md): one client's watches and connections exhausted memory. Fixed.
- CL11, [idle-watches-and-forwarded-reads](idle-watches-and-forwarded-reads.md): idle watches got others' forwarded reads refused. Fixed.
- CL8, [costly-watches](costly-watches.md): a few hundred watches froze a keeper. Fixed.
- CL10, [marks-of-a-put-that-is-not-done](marks-of-a-put-that-is-not-done.md): a put that was not done marked branches for good. Fixed.
- CL1, [slow-client-links](slow-client-links.md): a client on a slow link never got its response. Fixed.
- A15, [a-stop-within-five-seconds](a-stop-within-five-seconds.md): a slow client kept a keeper from stopping for two minutes. Fixed.
- OP4, [trust-withdrawn-from-silent-nodes](trust-withdrawn-from-silent-nodes.md): trust was withdrawn from nodes that were only out of reach. Fixed.
- OP8, [a-retired-site-key-demanded](a-retired-site-key-demanded.md): an empty keeper demanded a site key that had been destroyed. Fixed.
- L7, M2, [the-tuning-of-the-first-day](the-tuning-of-the-first-day.md): a keeper that started empty erased history that the cluster was set to keep. Fixed.
- D10, [revisions-that-a-later-leader-reused](revisions-that-a-later-leader-reused.md): `recover` from old copies vouched for too much. Fixed.
- [a-deleted-working-directory](a-deleted-working-directory.md): it ended all three keepers at once. Fixed.
- [five-lost-disks-and-a-leader-that-resigns](five-lost-disks-and-a-leader-that-resigns.md): the runbook gave false hope beyond the budget. The runbook is corrected.
- OP9, [new-keepers-at-a-new-site](new-keepers-at-a-new-site.md): `fetch` and `apply` sent the operator to each other. Fixed.
- [bundles-that-could-not-work](bundles-that-could-not-work.md): an unfit CA was taken, and a missing site key went unmentioned. Fixed.
- [folders-of-the-same-stamp](folders-of-the-same-stamp.md): two builds had the same versions, and erased each other's folders. Fixed.
- [a-folder-without-its-stamp](a-folder-without-its-stamp.md): an earlier format's folder was stamped as the present one. Fixed.
- OP13, [keepers-that-were-taken-for-dead](keepers-that-were-taken-for-dead.md): they came back, and stopped the new site. Fixed.
- OP14, [rights-after-a-salvage](rights-after-a-salvage.md): `recover` gave withdrawn rights back. Fixed.
- [a-lost-folder-after-a-renewal](a-lost-folder-after-a-renewal.md): a new administrator's folder issued only revoked certificates. Fixed.
- [back-to-a-destroyed-key](back-to-a-destroyed-key.md): one `apply` dealt the log under a key that was only in memory. Fixed.
- [a-successor-below-its-predecessor](a-successor-below-its-predecessor.md): `replace` gave a keeper a lower generation than one that was not committed. Fixed.
- [no-way-back-from-old-is-dead](no-way-back-from-old-is-dead.md): old keepers that returned could be neither asked nor kept. Fixed.
- O1, [a-wrong-clock-and-a-cancelled-keeper](a-wrong-clock-and-a-cancelled-keeper.md): what an attempt to break the fixes of `replace` and of the site key's tools found. Fixed.
- O1, [a-new-keeper-admitted-an-old-one](a-new-keeper-admitted-an-old-one.md): until `apply`, new keepers trusted one that was taken for dead. Fixed.
- [a-replaced-keeper-that-kept-running](a-replaced-keeper-that-kept-running.md): one that missed the commit never stopped. Fixed.
- [a-keeper-that-claimed-the-last-generation](a-keeper-that-claimed-the-last-generation.md): `replace` believed it. Fixed.
- O1, [stopping-a-cancelled-acceptor](stopping-a-cancelled-acceptor.md): `replace --cancel` said to stop one that still voted. Fixed.
- [a-temporary-file-among-the-certificates](a-temporary-file-among-the-certificates.md): one that a killed command left stopped later commands. Fixed.
- O3, [an-operator-far-away](an-operator-far-away.md): at a round trip of 400 ms, `status` and `declare-lost` took every node for down. Fixed.
- [recover-between-two-site-keys](recover-between-two-site-keys.md): with shards under different keys, `recover` kept the first shard's. Fixed.
- [a-site-key-changed-in-passing](a-site-key-changed-in-passing.md): `replace` and `rebalance` committed the file's site key without a warning. Fixed.
- [a-new-key-missing-from-a-bundle](a-new-key-missing-from-a-bundle.md): `site-key change` did not finish the bundles when it was run again. Fixed.
- [a-diary-in-each-shard](a-diary-in-each-shard.md): the example now refuses several shards. Fixed.
- [restarts-after-a-failed-sync](restarts-after-a-failed-sync.md): systemd restarts a node whose sync failed. No bug: it loses nothing, and the runbook now mentions it.
- OP5, [a-move-that-could-not-be-cancelled](a-move-that-could-not-be-cancelled.md): a newcomer that never caught up never left. Fixed.
- OP6, [draining-two-dead-keepers](draining-two-dead-keepers.md): a move waited for keepers that had no part in it. Fixed.
- A8, [a-new-leader-and-slow-standbys](a-new-leader-and-slow-standbys.md): a leader on a lossy or late link was replaced only after 3.3 s. Fixed.
- [one-slow-sync-at-the-heir](one-slow-sync-at-the-heir.md): it delayed the replacement of a leader with a slow disk. Fixed.
- PC5, K7, [the-backlog-of-a-cut](the-backlog-of-a-cut.md): the usual latency took 3 to 8 s to return after a partition or a cap. Partly open.
- SL9, [an-overload-without-cpu](an-overload-without-cpu.md): a test starved its own relays. Still open: keepers without the CPU to refuse a flood save little.
- PC5, [clients-held-to-an-old-cap](clients-held-to-an-old-cap.md): a keeper answered clients at the rate of a cap that was over. Fixed.
- A17, [a-quota-below-what-is-stored](a-quota-below-what-is-stored.md): it stopped reads and deletes. Fixed.
- A17, [a-full-leader-and-an-heir-as-full](a-full-leader-and-an-heir-as-full.md): a leader that served reads gave way to one that could not. Fixed.
- A17, [reads-on-disks-that-others-filled](reads-on-disks-that-others-filled.md): a restart then stopped reads. Partly open.
- A17, O3, [disks-without-inodes](disks-without-inodes.md): reads stopped, and `status` gave a wrong cause and too many spares. Fixed, but for many restarts.
- [a-read-of-a-later-state](a-read-of-a-later-state.md): a standby that was catching up failed a read for a missing value. Fixed.
- [a-request-never-admitted](a-request-never-admitted.md): one liar could stop a refill from acceptors for good. Fixed.

## Found at 695f1ae6, or while those were fixed

- [After one run with the clock ahead, backups stored nothing (BK1)](a-backup-after-a-clock-ahead.md)
- [A backup that was begun before an import never went on (BK18 = UP4, TC6)](a-backup-begun-before-a-load.md)
- [No backup could begin 99 revisions after a recovery](a-backup-just-after-a-leap.md)
- [A backup stored its own folder's outdated `cluster.toml` (TC3)](a-backup-of-outdated-rights.md)
- [The backup of a cluster that was put back from images mixed two histories (BK21)](a-backup-of-two-histories.md)
- [A following backup did not know of keepers that had moved (TN3, TN4, TU1, TX2, TZ1)](a-backup-that-lost-its-keepers.md)
- [A backup whose end was in the future restored wrong times (TI2, TI3)](a-backup-whose-end-was-in-the-future.md)
- [A keeper whose campaign had reached nobody refused the lead](a-ballot-that-reached-nobody.md)
- [K169: metadata of over 64 KiB gets a bare HTTP 431](a-bare-431.md)
- [A large `batch_bytes_max` stopped the log for good (TG5)](a-batch-larger-than-a-frame.md)
- [CO1: a leader exited when one block of its index was not in memory](a-cold-block-stopped-the-leader.md)
- [K196: a Compact of Go's client waited for a proxy](a-compact-waited-for-a-proxy.md)
- [After one compacted watch, later ones behind `etcd grpc-proxy` were silent (TP7)](a-compacted-watch-in-the-proxy.md)
- [A crash on a full disk listed reads twice in the audit trail (UE1)](a-crash-on-a-full-disk.md)
- [A crash could leave no mark in the audit trail (K109b)](a-crash-without-a-mark.md)
- [K167b: a quota from an edit that was declined stopped puts](a-declined-quota-stops-puts.md)
- [A Campaign that was given up overwrote the leader's value (TD3)](a-failed-campaign-overwrote-a-value.md)
- [A Lock that had failed took the lock (AP6, US3, AD3)](a-failed-lock-was-held.md)
- [A failed look for a file was taken for its absence](a-failed-look-was-taken-for-an-absence.md)
- [One failed read cleared a liar (TG4)](a-failed-read-cleared-a-liar.md)
- [One failed read dropped calls from the audit trail (UF1)](a-failed-read-dropped-audited-calls.md)
- [AD1: one failed read cost a keeper its keyring](a-failed-read-replaced-the-keyring.md)
- [VA3, VA4, VA5, VA6: a read that failed for a moment destroyed sound data](a-failed-read-was-taken-for-damage.md)
- [A JSON renewal that failed had the status 200 (AP13 = US7)](a-failed-renewal-was-200.md)
- [A failed `stat` erased a keeper's store (UF2)](a-failed-stat-erased-a-store.md)
- [K187: a candidate fetches again what it was being fed](a-feed-to-a-candidate.md)
- [DF4: nothing was saved on a file system that reports no size](a-file-system-without-a-size.md)
- [The Go example gave up new leases at a frozen keeper (TP3)](a-first-renewal-in-go.md)
- [One client's flood or trickle pushed the others out of the audit trail (K127, K127b)](a-flood-that-emptied-the-trail.md)
- [A new authority stalled a following backup (TX4)](a-follower-and-a-new-authority.md)
- [A full place was never pruned (TJ1)](a-full-place-was-never-pruned.md)
- [`inspect` called a journal's headers scraps](a-journals-headers-were-scraps.md)
- [K158: an overloaded keeper on a very thin link saved nothing](a-keeper-behind-one-megabit.md)
- [TA4: a keeper exited when a shard came back to it during a long read](a-keeper-locked-itself-out.md)
- [A keeper that had missed the upgrade dropped the ids of lease calls (TY1)](a-keeper-that-missed-the-upgrade.md)
- [A rotation that was killed left a disk key behind](a-key-in-an-unfinished-file.md)
- [Reading a landmark again took unbounded memory](a-landmark-of-large-revisions.md)
- [TQ3: a large configuration could not change on full disks](a-large-configuration-on-full-disks.md)
- [K107: a delete of over a quarter of all records could not be undone](a-large-delete-outgrew-the-history.md)
- [One large lease stopped a restore or an import (BK8, US10, LD10)](a-large-lease-stopped-a-load.md)
- [On a low disk, one large lease kept every lease from ending (AP7)](a-large-lease-stopped-all-expiry.md)
- [A replaced acceptor that returned late kept its shares (VA7)](a-late-acceptor-kept-its-shares.md)
- [A paused keeper deleted the key of a lock that was held (TH9)](a-late-leaving-after-its-id-was-forgotten.md)
- [A leader whose clock was days behind refused every UUIDv7 (K141)](a-leader-days-behind.md)
- [K135: a leader that no standby heard kept the lead](a-leader-that-no-standby-hears.md)
- [A keeper was chosen to lead while it still loaded request ids (K143)](a-leader-that-still-loads-ids.md)
- [K151: a leader that was short of CPU kept the lead](a-leader-without-cpu.md)
- [A shard without a leader needed no room](a-leaderless-shard-needed-no-room.md)
- [`restore --prefix` granted a year's lease for a minute (BK9)](a-lease-granted-again-for-a-minute.md)
- [TA5: `rebalance` left writes in doubt, and failed reads, with no fault](a-leaver-left-calls-unanswered.md)
- [An acceptor that claimed to be low on space paused a redeal](a-liar-paused-a-redeal.md)
- [A Lock was said to be applied, and was not held (TD2)](a-lock-applied-but-not-held.md)
- [A Lock with a request id was taken after its deadline, and kept (TH4)](a-lock-taken-after-its-deadline.md)
- [A Lock with short tries and one id never got a free lock (TH7)](a-lock-that-replayed-every-try.md)
- [The runbook for a lost administrator's folder dropped `spread` (UP6)](a-lost-folder-lost-spread.md)
- [K108: a disk that was barely low cost all history](a-low-disk-costs-all-history.md)
- [K154: a long merge in memory looked like a hung disk](a-merge-that-looked-like-a-hung-disk.md)
- [K195: a modest connection was refused behind another's spent credit](a-modest-connection-behind-spent-credit.md)
- [A lock that a million sessions had used could not be taken (DK3)](a-much-used-lock.md)
- [A nearly full standby passed any trial of its disk (K154)](a-nearly-full-standby-passed-any-trial.md)
- [`apply` did not say that a new host needs a new certificate (TJ3)](a-new-host-without-a-certificate.md)
- [TQ2: a new `election_timeout` looked like a lack of CPU](a-new-timeout-looked-like-starvation.md)
- [A refill waited for a silent acceptor to send values that had died](a-page-that-waited-for-dead-values.md)
- [Writes under a prefix that was being erased made a keeper panic (DK7)](a-panic-beside-an-erasure.md)
- [One shard's pass could cost another its puts and its history (TE1)](a-pass-cost-another-shards-history.md)
- [VA2, UP14: near a quota, a pass discarded all history](a-pass-cost-the-history.md)
- [K184: a pass overtook a feed that was lost](a-pass-overtook-a-lost-feed.md)
- [A follower ended if its place was away at its start, or with an error at SIGTERM (K163)](a-place-away-at-the-start.md)
- [A swapped backup passed under another path (TF3)](a-place-by-another-path.md)
- [A place that was away for a moment spoilt the backup, or ended it (BK10, RV5)](a-place-that-was-away.md)
- [A prefix without its slash took other patients (LD5, DF3)](a-prefix-that-ends-within-a-name.md)
- [A Proclaim without its lease made a leader permanent (LD8)](a-proclaim-without-its-lease.md)
- [`etcd grpc-proxy --namespace` was not known as a proxy (TS1)](a-proxy-with-a-namespace.md)
- [A purge left erased values on a keeper's disk after a failed read](a-purge-that-missed-dead-values.md)
- [A client with only `put` took a key off its lease](a-put-that-ended-a-lease.md)
- [A Python watch was never cancelled as compacted by an erasure (TB4)](a-python-watch-and-an-erasure.md)
- [CO3: in a refill, one large range made other requests fail](a-range-starved-others-in-a-refill.md)
- [After `recover`, `status` showed the backup of the lost cluster (LD7)](a-recovered-clusters-backup.md)
- [UB2: the refills of several shards took the reserve, and the history](a-refill-of-several-shards.md)
- [A JSON watch that was refused at once was told `request timed out` (UD2)](a-refused-json-watch.md)
- [`replace` dropped a keeper's last reads from the trail (TN2)](a-replaced-keepers-last-reads.md)
- [A request with `blindlog-shard` acted on another shard (AP4)](a-request-that-left-its-shard.md)
- [`status` hid a restart that was due (K167a)](a-restart-that-status-hid.md)
- [A restore into fewer shards dropped most of the audit trail (LD9)](a-restore-dropped-the-trail.md)
- [A restore with erasures was refused only after it had loaded](a-restore-refused-after-its-load.md)
- [`restore --prefix` took a delete that it had seen for a later write](a-restore-stopped-by-an-earlier-delete.md)
- [`restore` judged the room for the trail by a file that was not applied](a-restore-that-trusted-an-unapplied-file.md)
- [`restore --prefix` undid a delete that was made meanwhile (TI6, TL6, TR5)](a-restore-undid-a-new-delete.md)
- [A running `restore --prefix` undid an erasure (BK3)](a-restore-undid-an-erasure.md)
- [A Revoke deleted keys that its client may not write (TB13)](a-revoke-beyond-its-rights.md)
- [A Revoke deleted the keys of a later lease (AP1, RV7, US1, RE5)](a-revoke-deleted-a-later-leases-keys.md)
- [A repeated Revoke got another revision (TH3)](a-revoke-with-another-revision.md)
- [A Revoke that was given up left its keys out of the trail (BK20, TH5)](a-revoke-without-a-trace.md)
- [A put that was given up brought a revoked lease back (RV9)](a-revoked-lease-came-back.md)
- [`disk-key rotate` could leave a keyring under the former key](a-rotation-left-an-unfinished-keyring.md)
- [A crash dropped saved writes from the audit trail (K109a)](a-saved-write-missing-from-the-trail.md)
- [`site-key cancel`, run again, undid itself (TC8)](a-second-site-key-cancel-undid-the-first.md)
- [A lower `log_bytes_floor` discarded the audit trail unasked (UP8)](a-setting-that-shortened-the-trail.md)
- [One shard's list was given for all shards, behind `etcd grpc-proxy` (TH1)](a-shard-in-the-proxys-cache.md)
- [A `--keep` under an hour kept deleted records for over an hour (TC9)](a-short-keep.md)
- [K136: the log waited after the loss of a site and one more acceptor](a-site-and-one-more-acceptor.md)
- [K174: a small write waited behind an heir's backlog](a-small-write-behind-an-heirs-backlog.md)
- [`status` counted a keeper that was catching up as a spare (TC7 = TA6)](a-spare-that-was-catching-up.md)
- [TO7: a stall on full disks moved the dates of earlier writes](a-stall-that-moved-dates.md)
- [K165: a standby passed its quota](a-standby-beyond-its-quota.md)
- [A start raised a folder's format (K171)](a-start-raised-the-format.md)
- [K106: a start with the clocks ahead discarded all history](a-start-with-the-clocks-ahead.md)
- [A keeper that met a full disk left a writer unanswered](a-stop-dropped-answers.md)
- [SIGTERM on full disks dropped reads from the audit trail (TX1, UB1, UC1)](a-stop-on-a-full-disk.md)
- [K155: a keeper that stopped told some calls that it was overloaded](a-stop-that-looked-like-an-overload.md)
- [A rolling restart refused a put while a keeper started over (K199)](a-slow-start-over-refused-a-put.md)
- [`declare-lost` called the dead keepers after both sites were replaced (K200)](declare-lost-called-the-dead-keepers.md)
- [A RangeStream sent erased records, and served a revoked client (TA2, TA3)](a-stream-outlived-its-confirmation.md)
- [`restore` took a backup that was put back, or another cluster's (K115a, K115b)](a-swapped-backup.md)
- [A takeover was lost while its keeper started over (K197, and K198, which is open)](a-takeover-lost-while-starting-over.md)
- [With many shards, the default audit trail alone filled the quota (DK9)](a-trail-that-filled-the-quota.md)
- [With the examples, a waiter lost its place every 10 s (US8)](a-waiter-lost-its-place.md)
- [A waiter that lost its rights kept its place, and got the lock (TJ9)](a-waiter-that-lost-its-rights.md)
- [A revision that was too large to send ended watches in silence (TB11)](a-watch-of-too-large-a-revision-ended-in-silence.md)
- [A watch passed an erasure that was imported (TI1)](a-watch-passed-an-imported-erasure.md)
- [After an import, a watch was resumed in a shard with other patients (TP4)](a-watch-resumed-in-another-shard.md)
- [A slow watcher got neither a delete nor a cancellation (BK13, RE4, TB5)](a-watcher-missed-an-erased-delete.md)
- [K188: a wide link opens slowly on starved cores](a-wide-link-on-starved-cores.md)
- [A follower that woke after it was replaced overwrote the head, or the erasures (BK2, BK15)](a-woken-backup-writer.md)
- [One bulk writer held up all erasures of a shard (DK10)](a-writer-held-up-all-erasures.md)
- [An abandoned import ended a client's lease (TI5)](an-abandoned-import-ended-a-lease.md)
- [A small answer was not repeated if its records came from many bundles (TB7)](an-answer-from-many-bundles.md)
- [An answer was not repeated if one revision changed its record twice (TB8)](an-answer-with-a-key-changed-twice.md)
- [An authority with a new name was taken for the old one (TC4, TF2)](an-authority-with-a-new-name.md)
- [An edit locked its own folder out (TJ5)](an-edit-that-locked-its-folder-out.md)
- [A backup's entry with no generation panicked the command (K147)](an-entry-without-a-generation.md)
- [An erased key's name stayed as the bound of a large delete (K126)](an-erased-name-stayed-as-a-bound.md)
- [Restores misjudged an erasure that was done in only some shards (BK11, K124)](an-erasure-in-some-shards.md)
- [`restore --at` passed over a damaged end, and an erased patient returned (LD4)](an-erasure-lost-with-a-backups-end.md)
- [A blindlog with an erasure in its history could not be imported (UP5)](an-import-after-an-erasure.md)
- [With one wrong address, `import` took two etcds for shards (UP12)](an-import-from-two-clusters.md)
- [An import brought ended leases back for two seconds (UP3)](an-import-revived-ended-leases.md)
- [A running `import` followed a source that had been put back (UP15)](an-import-that-followed-another-history.md)
- [A patient who was erased during an import could be read in the new cluster (UP2)](an-import-that-kept-an-erased-patient.md)
- [`import` with no terminal switched over unasked (K111)](an-import-that-opened-unasked.md)
- [`import` trusted a check that was out of date (UP7)](an-import-that-trusted-an-old-check.md)
- [After an import, past reads showed half of a large delete (UP10)](an-imported-half-of-a-large-delete.md)
- [The recipe for an index lost entries (LD6)](an-index-that-lost-entries.md)
- [Node could not use a bundle of an issuing CA (TO1)](an-issuing-ca-and-openssl.md)
- [A lease from before the upgrade left its keys to a later one (TD4)](an-old-lease-left-its-keys.md)
- [After an interrupted opening, `import` missed a quiet shard's writes (LD2)](an-opening-that-missed-a-quiet-shard.md)
- [`upgrade --without` shut out three voters (TJ8)](an-upgrade-without-three-voters.md)
- [Any client could watch as a backup does (RV2)](any-client-watched-as-a-backup.md)
- [Events of deletes kept a disk full, and a Lock showed twice (TK4, TK3)](audit-events-on-a-full-disk.md)
- [The audit pages of an interrupted restore stayed (K164)](audit-pages-of-a-cleared-load.md)
- [`bench` wrote among the patients by default (DF1)](bench-among-the-patients.md)
- [TV2: `bench` called a frozen keeper's silence a wrong answer](bench-blamed-a-frozen-keeper.md)
- [UH4: `bench` called the silence of a keeper that was cut off a wrong answer](bench-blamed-a-keeper-that-was-cut-off.md)
- [UH1, UH3, UH5: commands overlooked a node that their file lacked](nodes-that-the-file-lacked.md)
- [UH2: `erase --status` was audited as an erasure](a-check-audited-as-an-erasure.md)
- [UH6: a follower that was stopped just after a renewal did not catch up](a-stop-just-after-a-renewal.md)
- [UH7: a follower that is stopped while it reconnects beside a hung keeper fails](a-stop-beside-a-hung-keeper.md)
- [UH8: an acceptor was to be stopped before it had erased its shares](stopped-before-it-erased-its-shares.md)
- [UJ1, UJ2: a shard that an acceptor had not opened passed for one that it did not have](an-unopened-shard-passed-for-none.md)
- [UJ3: the fix of UH1 dropped addresses that worked](nodes-that-the-file-lacked.md#the-fix-dropped-addresses-that-worked-uj3)
- [UJ4: the fix of UH8 missed a log that had been trimmed](stopped-before-it-erased-its-shares.md#the-fix-missed-a-log-that-had-been-trimmed-uj4)
- [A new keeper that was cut off held all calls (K140)](calls-at-a-new-keeper.md)
- [K15: clients waited for a new leader's whole refill](clients-waited-for-a-gap-at-the-end.md)
- [Counts were wrong beside an erasure (DK1, DK8)](counts-beside-an-erasure.md)
- [`created` was below an acknowledged write (K114)](created-below-a-write.md)
- [One bad bit in `erasures`, the head or the last entry refused `--full` too (BK17)](damage-that-no-full-copy-mended.md)
- [Deletes with leases, or behind much history, were always refused (AP8, DK4, AP9, RE2)](deletes-that-were-always-refused.md)
- [DK2: puts stayed refused after every record was deleted](deleting-freed-no-room.md)
- [`Discarded` named too early a time (TO8)](discarded-too-early.md)
- [After the loss of all keepers' disks, each in turn left the lead vacant](each-new-keeper-lost-its-turn.md)
- [Two changes that did harm unasked, and slips of the tools](edits-that-asked-nothing.md)
- [Enormous settings made nodes panic (TJ10)](enormous-settings-panicked.md)
- [`erase` left values in the clear in files of 0.1.0 (UP1)](erase-and-files-of-v8.md)
- [`erase` gave its all-clear at once on a trimmed log (BK12, DK6)](erase-never-had-a-slot.md)
- [`erase` waited in silence on a nearly full disk (TE2)](erase-on-a-low-disk.md)
- [`erase` overlooked a drained node that was away (UP13)](erase-overlooked-drained-nodes.md)
- [Inherited erasures outlived an abandoned restore, and missed a repeated one (BK19, BK4)](erasures-outside-the-load.md)
- [Behind `etcd grpc-proxy`, a cancelled watch gets later events (UG2)](events-after-a-cancellation-in-the-proxy.md)
- [The examples went on trying at a closed client (UG3)](examples-and-a-closed-client.md)
- [A write with a large answer failed, though it was applied (TB6)](examples-and-large-answers.md)
- [The examples never saved a large transaction from far away (TP6)](examples-and-large-writes-from-afar.md)
- [The Python and Node examples lost short leases at a frozen standby (UG1)](examples-and-short-leases.md)
- [A Python renewal waited out a frozen keeper after a short outage (UI1)](examples-asked-the-other-keepers-once.md)
- [The examples' watches and leases hung at a frozen keeper (TB12)](examples-at-a-frozen-keeper.md)
- [The examples repeated an election's final answers (AP12 = US4)](examples-repeated-final-answers.md)
- [The Python examples said `no leader` of a write that was applied (TW4)](examples-told-the-last-trys-error.md)
- [Failed reads had an honest acceptor named for good (TG1)](failed-reads-named-an-honest-acceptor.md)
- [Failed reads of the index made a keeper discard a sound store](failed-reads-of-the-index.md)
- [CO2: a log of a few large transactions served nothing until every value was back](few-large-slots-were-recovered-whole.md)
- [A failover leaves forwarded writes in doubt (K156, open)](forwarded-writes-in-doubt.md)
- [An acceptor that garbage had filled stayed full](full-acceptors-started-no-pass.md)
- [TQ1: on full disks, one cut link moved the lead for ever](full-disks-and-a-cut-moved-the-lead.md)
- [`--full --keep 0s` resumed an unfinished copy (BK5)](full-resumed-an-old-copy.md)
- [Half-written packs were never pruned (BK6)](half-written-packs.md)
- [Behind `etcd grpc-proxy`, a retry was applied twice (TB1)](ids-behind-grpc-proxy.md)
- [A late retry overwrote a newer value (K112)](ids-forgotten-despite-room.md)
- [K185: an import could be refused, and delays small writes](imports-beside-the-one-queue.md)
- [`apply` committed a higher `inherited_slots` (TJ2)](inherited-slots-could-be-raised.md)
- [The Java example lost short leases at a frozen keeper](java-renewals-at-a-frozen-keeper.md)
- [The Java example's single renewals failed in a failover (UG5)](java-renewals-in-a-failover.md)
- [A JSON call ignored `Grpc-Timeout`](json-ignored-its-timeout.md)
- [HTTP/1 over TLS 1.2 was cut after 2^24 records](json-on-an-old-key.md)
- [JSON that etcd takes was refused (RV4)](json-that-etcd-takes.md)
- [An ended lease's keys stayed if its id was granted again (AP2, RV6, US2, RE1)](keys-outlived-their-lease.md)
- [Damage in a nightly run cost the times before it (BK16)](later-damage-cost-earlier-times.md)
- [Grant and Revoke ignored request ids (K118b)](lease-calls-ignored-request-ids.md)
- [`lease not found` was not kept under the request id (RE3)](lease-not-found-was-not-kept.md)
- [Leases aged while their renewals waited for cleaning (LD3)](leases-aged-during-cleaning.md)
- [Ended leases kept their keys while a shard moved off its leader (TA1)](leases-during-a-drain.md)
- [An import took its leases from an etcd member that lagged](leases-from-a-lagging-member.md)
- [K134 and A17: limits that the ballast does not cover](limits-that-df-hides.md)
- [The trail lacked Lock calls, and had calls that nobody made (US9)](locks-in-the-trail.md)
- [A standby that refused puts listed no alarm (RV8)](no-alarm-at-a-standby.md)
- [The alert was silent while calls went unrecorded (RV3)](no-alert-for-unrecorded-calls.md)
- [Full disks stopped a backup and a check of the trail, and hid deletes from both (TO5, TO6)](no-backup-of-full-disks.md)
- [K144: no keeper had room for the values](no-keeper-with-room-for-the-values.md)
- [A keeper that had just started answered `no leader`](no-leader-just-after-a-start.md)
- [TV1 and TV3: acceptors and `redeal` beside keepers without room for their values](no-refill-from-a-cramped-leader.md)
- [AD2: on nearly full disks nobody could be revoked](no-revocation-on-full-disks.md)
- [The Node example's leases dropped their caller's id and deadline (UG4, UG7)](node-leases-dropped-their-options.md)
- [The Node example's `lease.put` outlived its deadline (UI2)](node-puts-waited-for-their-grant.md)
- [The Node example's single renewals had too few tries, or too many (TW5)](node-renewals-that-missed-their-tries.md)
- [The Node example's streams hung at a frozen keeper (TP2, TP10)](node-streams-at-a-frozen-keeper.md)
- [Observe skipped proclamations (AP11, US6)](observe-skipped-proclamations.md)
- [One denied renewal ended a client's other leases (US5)](one-denied-renewal.md)
- [One keeper's clock put a backup's dates ahead (TF1)](one-keeper-dated-a-backup.md)
- [One write in two encodings was called a different request (AP14)](one-write-in-two-encodings.md)
- [A command whose output was lost reported success (TX3)](output-lost-on-a-full-disk.md)
- [`restore --prefix --at` gave part of a large delete (BK7)](part-of-a-large-delete-under-a-prefix.md)
- [Puts and locks succeeded after a Revoke that was given up (AP5)](puts-under-a-revoked-lease.md)
- [The Python example's watches all got the first one's shard (UG6)](python-watches-of-another-shard.md)
- [The Python example's watches went back to a frozen keeper (UI3)](python-watches-returned-to-a-frozen-keeper.md)
- [In a healthy cluster, a client kept its reads out of the audit trail (BK14)](reads-left-out-of-the-trail.md)
- [A crash dropped reads and denials from the audit trail, and raised no alert (K109c)](reads-that-a-crash-dropped.md)
- [Reads never returned if disks filled during a large delete (LD1)](reads-waited-for-a-stalled-delete.md)
- [A node in no shard was always ready (TJ4, TJ6)](ready-in-no-shard.md)
- [`recover` took an old file's format and tuning (UP9, TC5)](recover-from-an-old-file.md)
- [K148: `recover` held a forged file in memory](recover-holds-a-forged-file.md)
- [`recover` and backups took an edit that was declined (TI4)](recover-took-a-declined-edit.md)
- [`recover` took failed reads for missing shares (TG2, TG6)](recover-took-failed-reads-for-loss.md)
- [`redeal` gave its all-clear while an acceptor was still leaving (VA1)](redeal-ended-before-a-move.md)
- [A renewal from a second folder left nodes that could not start (TC2)](renewal-from-a-second-folder.md)
- [A restored or recovered cluster used revisions again (DF2)](revisions-used-again.md)
- [`cert accept` took certificates that were revoked (TJ7)](revoked-certificates-were-accepted.md)
- [Seals pushed out quiet clients, and a restored trail hid its gaps (TK1, TK2)](seals-and-marks-in-a-full-trail.md)
- [`status --json` said `serving` of a closed cluster (UP11)](serving-while-closed.md)
- [The fix for clocks that go back trusted one clock, and missed small steps (TL1 to TL4, TO2 to TO4)](setbacks-went-too-far.md)
- [Behind `etcd grpc-proxy`, `blindlog-shard` was lost (TB2, TP5)](shards-behind-grpc-proxy.md)
- [Slow answers looked like clocks that were set back](slow-answers-looked-like-a-setback.md)
- [Slow JSON downloads held up all JSON calls of their name (AP10 = RV1)](slow-json-downloads.md)
- [Calls that waited for room kept their connection's window (K186)](stalled-calls-kept-the-window.md)
- [Status gave another shard's revision (TB10)](status-of-another-shard.md)
- [Status succeeded with revision 0](status-with-revision-zero.md)
- [UC2: the first of eight shards still take the reserve](the-first-shards-take-the-reserve.md)
- [Clocks that had been ahead shut out every UUIDv7 (K142)](the-gap-that-held-the-present.md)
- [Behind the proxy, the Java example dropped `blindlog-shard` (TH6)](the-java-example-dropped-a-shard.md)
- [`restore --prefix` failed on the largest record with a long key (BK22)](the-largest-record-with-a-long-key.md)
- [K150: the lead went back to a capped keeper](the-lead-went-back-to-a-capped-keeper.md)
- [The Node example lost the id of a call with metadata (TH2)](the-node-example-lost-its-id.md)
- [The Node example went on past its caller's deadline (TP1)](the-node-example-outlived-its-deadline.md)
- [The Node example replaced its caller's request id (TP8)](the-node-example-replaced-an-id.md)
- [The Node example passed over every keeper at once (TS2, TS3)](the-node-example-shunned-every-keeper.md)
- [The Python examples dropped their caller's metadata (TB3)](the-python-example-dropped-metadata.md)
- [The Python example needed its first keeper (TB9)](the-python-example-needed-its-first-keeper.md)
- [TG3: the scrub never found rot in a keeper's index](the-scrub-passed-over-the-index.md)
- [DK5: the scrub never found rot under some pages](the-scrub-read-from-memory.md)
- [`audit` listed a paused keeper's writes twice (TN1)](twins-in-a-busy-trail.md)
- [A stalled large delete gave two answers at one revision](two-answers-in-a-stalled-delete.md)
- [Of two copies of a value, a release could keep the damaged one](two-copies-of-a-value.md)
- [Two Locks of one lease that both failed kept the lock (TD1)](two-failed-locks.md)
- [Two first backups with one key file each made a key (TC1)](two-first-backups-lost-a-key.md)
- [K189: two acceptors without room beside a crash stop deletes](two-full-acceptors-and-a-crash.md)
- [An Unlock was applied twice, and a lock had two holders (AP3)](unlock-applied-twice.md)
- [Calls were only counted although the cluster could write (K110)](unrecorded-beside-a-shard-that-writes.md)
- [UD4: values that fit only in the reserve cost the history](values-that-fit-only-in-the-reserve.md)
- [Values whose keys were lost passed for present](values-whose-keys-were-lost.md)
- [A keeper that was cut off kept its waiters and observers (TH8)](waiters-at-a-keeper-that-was-cut-off.md)
- [The watches behind a revoked `etcd grpc-proxy` ended in silence (TP9)](watches-of-a-revoked-proxy.md)
- [Behind a proxy, a watch skipped events or was denied in silence (K113a, K113b)](watches-of-an-unknown-library.md)
