# Operating details

Rare cases and constants as of 0.2.0, which the manual leaves out because an operator seldom acts on them.

## Names, trials and stamps

A name may have several addresses, and resolve slowly or only at times: nodes keep the last answer. A node waits a minute for its own name.

Keepers note in `begun/` that the cluster has run, and then wait instead of starting an empty log.
A machine that is set up afresh from an old bundle has no such note. Each acceptor's folder of the trial that comes back then counts as a liar.
A keeper with one gets no link to the others, and stops with `is from another life of this cluster`. Move its data folder away, and start it again.
Each folder names its life in an empty file, `data/NAME/*.life`, and in its `directory`. An empty node takes the life of the first keeper that calls it, for good.

A data folder's stamp, the empty file `v9.*.stamp`, records its format and the cluster's *charter*: its sharing, quorums, partitioning, public key and the shard key's
check. A node refuses a folder, or a peer, that disagrees with its `cluster.toml` about those.

## Changes of the file

If `redeal` or `site-key` has nothing of its own to commit, as when it only waits, it leaves the administrator's edits out and says so.

A value that cannot be meant is refused: a small size without its unit (`quota_bytes = 500`), a time that is far out of range or
ambiguous (`history_age = "6m"`), a right that looks like a pattern, or one company or host in two spellings. A file with `format = 2`
keeps those that it has, and `plan` lists them.

A full configuration has 512 KiB in reserve, for revocations and for changes to nodes, shards and the site key alone.

In `status --json`, `leaving` lists the old nodes of moves, `file` is `current`, `behind` or `edited`, `offences` are an acceptor's lies, and `clear_bytes` is what a keeper has not encrypted yet. A shard's `declare_lost` has the names to declare, and its `command` the whole line.

## Certificates

At a start a node waits for a certificate that becomes valid within ten minutes.

An update deletes a certificate that does not belong in a client's or an acceptor's bundle. It destroys no key that
this folder does not have: every command that updates bundles refuses until you have moved that away.

Certificates come in numbered series, and `[revocations]` in `cluster.toml` says which series are over, so leave
that table to the commands. `cert issue` asks the keepers for the present series. If none answers it goes by the file, and
says so: a certificate from a file that is older than a revocation of its name is refused, and must be issued again.
It refuses an edit of that table which is not committed. A client's certificate counts only in the committed series, and nobody can foresee
the next, so none that was issued ahead of time outlives a revocation. If the authority's key has leaked, change the authority: it can make nodes' certificates that do.

`cert issue` and `cert accept` have the cluster record each new key, and `--earlier` refuses if another folder has issued the last one. In an outage they
say that nothing was recorded. Another folder then learns of that certificate only if a running keeper has been shown it, so run `--earlier` in the folder that issued it.

`revoke` and `retire-authorities` refuse while a running node still depends on what they would
withdraw. A node that they cannot reach counts as such, unless each of its shards is serving and no keeper there hears it. So end an outage first.
They wait 10 s for it to answer.

## Open files

Threads, links and the files being written come first. So do the tables of a keeper's index: one table for every million records or so, and
twice that during a pass. Of what is left:

| use | share | at most |
|---|---|---|
| Files kept open for reading | 1/8 | 256 for each shard |
| Handshakes at the client port | 3/16 | 4,096 |
| Handshakes at the peer port | 1/16, or half at an acceptor | 4,096 |
| Tools at the peer port; callers of the monitor port; calls that are made again | 1/32 each | 64; 256 |
| Clients' connections | The rest but 1/16 | |

When clients' connections are all taken, a client whose name has
fewer displaces the oldest connection of the name that has the most, and others are refused, with a line in the log.

A node that cannot open a file all the same, as when the whole machine has run out, waits until it can.

## Stopping and starting a keeper

A second after SIGTERM, a call that is still arriving, or a write that still waits for its turn, is refused with `there is no connection available`.
It had no effect, and Go's client sends it to another keeper. After 3.5 s it closes the connections that are still in use. What the kernel has taken by then, up to 256 KiB
besides what is in flight, still arrives. Any other call ends with UNAVAILABLE: a stock client takes a read to another keeper, and a write's outcome is unknown.

Writes pause for about five round
trips to the acceptors each time a leader goes.

A keeper that starts opens its client port
once it has caught up and reaches a keeper of every other shard, or after three seconds. A leader with no fit standby waits two seconds for
one, and then leaves an ordinary election behind.

## Cuts and stalled connections

A keeper that is cut off tells
its clients `no leader`, and fails `/ready`. After a second of that, or 2.5 s of any other outage, only its newest 128 reads and 128 writes
wait for `request_timeout`, so that no backlog delays the requests that follow.

Links are dialled again every 250 ms, so they are back soon after a partition heals. A keeper that is behind passes its clients' requests to the
leader while it catches up. A client whose connection takes 750 ms to answer a ping, and half as long again as its best round trip, is asked to open another (GOAWAY),
and its open calls and watches go on. While over three quarters of the keeper's room for connections is taken, its watches are told to resume on the new connection,
as soon as a ping is prompt again. If the keeper's own link is congested, that waits until the link has recovered, and a connection that is
still stalled then is reset, unless it is taking a response. A keeper closes a connection only after its client has, or two minutes after the last answer, so a
slow link loses nothing.

On Linux 6.15 or later, nodes also limit their own TCP's pauses to a second.

An election waits for the slowest acceptor that it needs, and takes up to about fifteen of that acceptor's syncs.

## Full, damaged and failing disks

With under half of the reserve free, a delete takes room until cleaning has been over it. So during each pass over the log, deletes may write a 128th of the reserve, divided among the shards, and up to 2 MiB each. That is handed out evenly as the pass goes on.

History goes at once only if three acceptors or all keepers are low. Otherwise a machine with room may be about to return or take over, so it goes after a minute of refused puts, or at once if that leader has waited so in vain within the hour.
A standby that is low starts cleaning too, but stops no put; with under an eighth of its reserve left it falls behind, and so does an acceptor.
Each node sets aside up to 4 MiB in `data/NAME/ballast`, and spends it on the few writes that reads need after a failover or a restart. That file holds no data.

A lack of inodes counts as a lack of bytes: 384 free inodes are worth `reserve_bytes`, and 128 are worth nothing. So if `df` shows room, look at `df -i`.
The node then logs `low on space for files`. It keeps 64 empty files in `data/NAME/inodes/`, for the new files that those few writes need.

On a low disk, a file of values is rewritten once about 2% of it is dead. A request that would write more than half of the room that is left,
divided among the shards, is refused: with `database space exceeded` if it has a put, and else with `request is too large`. Delete in narrower ranges: one record always fits.

The reserve counts as at least eight times `batch_bytes_max`, eight files of headers, and 1 MiB for each shard.

A keeper reads through any table of its index that has been copied or touched, so
its first start from a restored folder takes longer.

A failed sync is not retried, since the kernel may already have dropped the data. A node that starts syncs what was left unfinished, reads that back
from the device, and stops again if the disk still fails.

## Timeouts and the scrub

A write that the leader has not begun after a quarter of `request_timeout` is refused. With several shards so is any request, at once, after three election timeouts without a leader or a quorum, and any read at a keeper too far behind to answer in time. A costly write that was begun has another half of `request_timeout` to be rehearsed.

A pass covers what the folder held when it began, so rot is found within two passes. A pass goes on after a restart, from where it was at most a minute before. A keeper manages at most 50 MiB a second for each shard. While the log grows, a disk that takes over 10 ms for a MiB gives each shard's scrub little more than a tenth of its time, so under about 45 MB/s a pass takes longer.

## Moves

A keeper that is to leave and does not retire is dropped after 3.5 s, unless it leads.
A keeper that is being drained stays a member until the newcomer has caught up, even if it is dead.

A keeper's generation comes from the administrator's clock, so that it is beyond any that is not committed. In case a clock was ahead, it is also beyond the latest that running acceptors of three share numbers know.
A replaced keeper stops when it hears of the commit, or when five acceptors have refused it as replaced. Until then it can answer no client with old data.
One that they refuse because its certificate is revoked runs on, and serves nothing.

## After both sites are lost

While the generations are ahead of the clock, two folders can give the same ones, and the keepers that start second then wait for as long as the others run. Stop those second ones.

After `replace --cancel` of a keeper that was replaced without a commit, `apply` revokes the abandoned keepers' certificates, and corrects every node whose bundle names them.
Until that `apply`, a keeper whose bundle was copied since the replacement neither finds nor admits one that you kept, and a keeper that is started from an abandoned bundle shuts the kept one out.
A keeper that missed the `apply` hears of it from three acceptors of one shard. If its file is too old to list so many that run, copy the present one to it.

## `declare-lost` and `recover`

An acceptor that is known to have lied, to be damaged or to have come back empty takes a place in the budget. If that leaves no room for those named,
`status` does not suggest the command, and it refuses: bring one back, or use `recover`. When it refuses so, it also withdraws any earlier declaration. Beyond that nothing checks your word, and a liar may
never have been caught. The budget is two with the usual quorums.
With others, `plan` says how many acceptors' disks a write outlives. Where that is one, a single name spends it all.

`declare-lost` tells every running keeper of
each waiting shard in which they sit, and returns once those shards serve. After 30 s without progress
(`--timeout`) it fails, and says what they wait for. It refuses an acceptor that is running, unless
`status` names it. **Leave it running:** a declaration ends 3 s after the command last checked and repeated it. It also ends with its outage,
and when a keeper catches a liar, or hears of one from another keeper, for which the budget has no room.

An acceptor's `cluster.toml` could be forged too, so it is refused if its share numbers are not the signed ones, or unless the
stamps of most share numbers agree with it. It is also refused if the folders that disagree claim three numbers, since `recover` cannot
tell which side is true.

## The budget

A commit that is on time grows it by the headroom that the commit showed, up to a quarter of a second's work. Across a WAN, a burst from idle has ten times as much after one commit.
While commits stay late it falls to what their rate carries. One that is late with little under way counts as the new quickest commit. After half a second without a commit only 128 KiB count, until something commits.

With garbage collection at its limit, the leader takes a share of what is cleaned. With nearly full disks it takes a quarter of their room in each heartbeat.
An overload begins early if the queue has grown for 1.25 s, and a write has waited 0.5 s. The leader then refuses a client's excess after half of its usual 1.25 s.

## A keeper's files after `redeal`

Those that hold only old values are deleted. One that also holds new ones waits for compaction.
