# The fault campaign, after the last fixes

Run on commit 876bd6d, on a 32-core VM, by someone who had not read the server's code. Up to 20
clusters shared its cores and one disk, so the times are those of a saturated machine. No failed
round was run again. No check found a wrong answer, a lost write or a leak, but **five rounds under
heavy load failed, and so did the README's first command.**

    cargo test --release -p blindlog --test audit     # passed in both modes
    cd verify && go test -count=1 -p 1 ./...          # passed, none skipped: full disks, etcd, failover
    go run ./campaign -soak 1000 -only ...            # seed 1; all rounds up to soak/59, in three runs
    go run ./campaign -soak 1000 -heavy -parallel 4 -only '^(soak/6[0-6]|leader-and-two/0)$'

| part | rounds | failed | faults | requests | writes resumed: median | slowest |
|---|--:|--:|--:|--:|--:|--:|
| pairs | 6 | 0 | 90 | 176,552 | 76 ms | 0.9 s |
| leader-and-two | 3 | 0 | 42 | 83,368 | 803 ms | 2.0 s |
| zones | 3 | 0 | 35 | 74,808 | 61 ms | 0.6 s |
| beyond-budget | 2 | 0 | 28 | 20,306 | | |
| soak/0 to 29 | 30 | 0 | 1,232 | 900,979 | 93 ms | 2.0 s |
| soak/30 to 39 | 10 | 0 | 391 | 379,045 | 83 ms | 1.4 s |
| soak/40 to 59, while the disk ran out | 20 | 0 | 756 | 640,842 | 110 ms | 18.1 s |
| heavy | 8 | **5** | 176 | 3,768,587 | 299 ms | 27.8 s |

## Failures

- **A wiped acceptor stayed `catching-up` for 90 s** under clients that never pause, in
  leader-and-two/0 and soak/62, both with `shamir`. In each, an acceptor that had logged that it was
  voting was still shown so a minute later. The cause is not known; soak/62 had 28 GB free.
  Its folders, looked at later, show that acceptor 300 slots behind in 11,000. So it had all but caught
  up, and probably could gain no more on a disk that it shared equally with the others.
- **The failed heavy rounds left up to 770 MB a node**, with `log_bytes_floor` at 4 MiB. Their live
  bytes were not measured, so it is open whether the bound on the log broke. That load leaves a
  folder of live records every 300 requests, some 2,600 of them in soak/62, which may explain it.
- **Keepers stopped in soak/60 and 61, and soak/63 never started.** The machine's disk was full at
  the time, with 14 clusters and a build on it. That is the likely cause, but no log says so: the
  logs were on the same disk.
- **`cargo run --release -- dev` fails in a fresh clone**, also at bdac906: Cargo cannot choose among
  five binaries (fixed since, and `./check` now runs it). With `--bin blindlog` (at 42d78ec) it was ready in 109 s, and the printed `etcdctl`
  line, `status`, resuming, and `recover` from three folders worked. `plan` refused a leaky layout.

## Checked by hand

Under `dev`'s tuning, `du` twice a second during a minute of 8,000 overwrites of 8 KiB a second:

| records | largest keeper | its bound | largest acceptor | its bound |
|---|--:|--:|--:|--:|
| 20,000 | 1,493 MB | 2,000 MB | 494 MB | 667 MB |
| 130,000, of which 100 are overwritten | 2,128 MB | 2,130 MB | 654 MB | 710 MB |

The second leaves a keeper no slack. Then an acceptor and a standby were wiped under 3,000 requests
a second. `status` showed the percentage and time left for both, and they were back in 10 and 13 s.
All 130,000 records read back. Two blemishes: the empty keeper's log was shown at its full size,
and 1,880 requests timed out meanwhile, nearly all reads, instead of being refused at once.

## Unchecked

Every commit after 876bd6d, including two changes to cleaning; and what
[verify/PROMISES.md](../verify/PROMISES.md#checked-nowhere) lists.

## Again, after the last fixes

Run on commit fbb2df2, in a fresh clone on a busy 32-core VM (load about 80), again by someone who
had not read the server's code. Nothing was run twice.

    cargo run --release -- dev --dir ... --base-port 22000
    cd verify && timeout 270 go run ./campaign -soak 400 -parallel 12    # seed 1

The README's first command now works: it was `ready` in 56 s, build included. The printed `etcdctl`
line answered `OK`, and SIGTERM stopped all its nodes.

**The campaign did not finish: the 270 s limit ended it.** The 23 rounds that had finished all
passed, with 540 faults and 772,337 requests: all 14 of `pairs`, `leader-and-two`, `zones` and
`beyond-budget`, and nine of `soak` (0 to 10, except 3 and 7), with 345 of the 400 faults asked for.
Nine more rounds were under way, none for longer than 83 s, and have no verdict.

**The heavy rounds were not repeated, and remain failed.** Nor were the tests or the other checks
by hand repeated here, so the bound on disk use was not measured after the changes to cleaning.
*They were run again later: see the next section, and [the last check](last-check.md).*

## The heavy rounds, with the brake

The acceptors that stayed `catching-up` were no faster than the quorum that set the pace:
[catching-up-at-saturation](catching-up-at-saturation.md) has the evidence and the fix. The five
rounds that had failed were then run by whoever made that fix, on ba9622e plus the bound on a
keeper's mailbox, with the same seed and limits. The VM's load average was 150 to 350.

| round | folders | result | faults | requests | live at the end | largest folder |
|---|---|---|--:|--:|--:|--:|
| leader-and-two/0 | disk | passed | 15 | 233,577 | 267 MB | 495 MB |
| soak/62 | disk | **no verdict**: stopped after 20 minutes | | | 497 MB | 970 MB |
| soak/60 | memory | passed | 43 | 729,729 | 306 MB | 599 MB |
| soak/61 | memory | passed | 31 | 1,046,149 | 155 MB | 301 MB |
| soak/63 | memory | passed | 38 | 307,333 | 130 MB | 252 MB |

**soak/62 did not finish here with the fix.** It has since [passed, with the other four](last-check.md). No wait had run out when time did, but its history was
never checked. It had passed at fb5a502, without the fix, on a quieter machine, so a pass alone would
prove little. The brake was applied once each in leader-and-two/0, soak/62 and soak/63, and each time
the node was back within 7 s.

Three more runs are not in the table. soak/60 and 61 began on disk, and were stopped without a verdict
when they had taken 15 GB, which is why they moved to memory. And a first soak/62 failed before its
first fault: a keeper got SIGHUP, about when it was frozen and the shell that had started the campaign
in the background ended. Run it in the foreground.

**A full disk remains the likely cause of the other three old failures**, and cannot be proved now.
With room they pass; soak/60 alone had 12 GB on disk; and a node that cannot write does stop.

**The bound.** `status` and the folders' sizes were sampled every few seconds. No folder came near
2 GB; the largest was 1.1 GB, with 578 MB alive. So the 770 MB of the failed rounds needed only
400 MB of live records. The log itself never passed 1.90 times the live bytes. But these rounds lower
the floor to 4 MiB, and against twice the live bytes alone, folders did overshoot:

- A keeper's, with its index and spare files, was over in about a fifth of the samples, by some 5%.
- Twice, just after another keeper started over, it reached 2.9 and 3.4 times, with under 100 MB
  alive. A keeper holds trimmed log for 3.5 s for such a follower (`Followers::grace`), and the
  segments did shrink within seconds. The folder stayed large for up to a minute, probably because
  those files went on circulating as spares. They now expire, but the peak is **not fixed**, and at 40,000 writes a second
  3.5 s of log is over 1 GB. *Since fixed, by [a head start in memory](head-start.md) and [a ceiling](bugs/slow-reads-and-the-disk-bound.md).*
- An acceptor's reached 2.1 times, with `shamir`.

## Two earlier changes to tests, checked by someone else

Both only add checks. The test of spare files (ddfdb50) fails if freeing ignores a reader, or a hard
link. In 7bd81b5 a mutant came to remove two checks at once, and its old form stayed under a new
name, which the new script does catch. The second check had a test but no mutant of its own; now
`rebuild-a-graft` is that.
