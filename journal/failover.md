# Failover with 50,000 slots in flight

Targets: writes resume within 3 s of the kill, and the new leader needs under 1 GB more memory.

    cargo build --release && cd verify && go run ./failover     # -sharing shamir, -interrupt=false

## Getting the slots in flight

Freezing three acceptors cannot do it: a second later the leader gives up their sessions, and
without a quorum it executes nothing. Nor can three ballots' slots pile up in one chain, since a
leader serves only once all that it recovered is committed. They can only lie side by side, on the
two acceptors that a successor did without.

So the fifth vote gets a link of 1 MB/s. The leader goes on committing some 400 slots a second, while
other acceptors run ahead. No folder is touched and the server has no hook for it. The picture is in
`verify/failover/stage.go`, and each run checks it against the acceptors' status. In one run, they held
slots up to 58,887 (three of them), 31,993, 6,911, and from two older ballots 29,410 and 28,002.

Two mistakes on the way:

- The first version sent everything on one connection and never got ahead of the slow link. A
  connection may have 256 calls open, so the client itself waited for commits.
- The interrupted successor first had the same 1 MB/s, and its own successor then stood within 0.25 s
  of the kill: it had stopped counting as healthy before. That flattered the result by 0.45 s, so its
  links are now four times as fast. With `-interrupt=false` the gain is still up to 0.2 s, since the
  leader that is killed has a long election timeout, and so rare heartbeats.

## Where the time goes

About 52,000 slots of 8 KiB, on a 32-core VM with other work on it (load average 18 to 46). Ten nodes
share one disk, and every link passes through a relay. Each row is one run. *Rebuild* runs from
campaigning to the end of recovery. *Commit* is dealing the fifth voter its shares and applying the
slots. The rest is the election.

| | rebuild | commit | kill to write | leader's CPU | extra memory |
|---|---|---|---|---|---|
| `ssms`, one rebuild job, `-interrupt=false` | 1.46 s | 0.93 s | 2.9 s | 5.1 s | 663 MB |
| `ssms`, four jobs, `-interrupt=false` | 0.81 s | 0.69 s | 2.0 s | 4.8 s | 643 MB |
| `ssms`, one job, early election | 1.22 s | 0.74 s | 2.2 s | 4.3 s | 533 MB |
| `ssms`, four jobs, early election | 0.73 s | 0.80 s | 1.8 s | 4.2 s | 650 MB |
| `shamir`, one job, early election | 1.48 s | 1.45 s | 3.2 s | 6.6 s | 647 MB |
| `shamir`, four jobs, early election | 0.91 s | 1.55 s | 2.7 s | 6.1 s | 602 MB |
| **`ssms` as it stands** | 0.49 s | 0.62 s | **1.8 s** | 4.2 s | 579 MB |
| **`shamir` as it stands** | 1.17 s | 1.37 s | **3.2 s, a miss** | 6.7 s | 629 MB |
| the same, with all folders in memory | 1.00 s | 0.73 s | 2.4 s | 6.9 s | 608 MB |

With one job, `ssms` also missed once: 3.2 s at a load average of 74. The profile was flat (AES-GCM
14%, copying 9%, key derivation 5%), so the fix was more cores and not less work (41f6694).
Memory is mostly the 430 MB of rebuilt batches.

`shamir` misses where four lagging acceptors write some 1.5 GB to the same disk as the keeper.

Asking for the next shares as soon as a reply arrives, instead of between two rebuilds, showed no gain:
0.48 s against 0.49 s in `ssms`. (The two `shamir` runs met a burst of other work, and took 4.2 and
6.1 s for the same CPU time.) It was not kept. Each acceptor has one fetch of 4 MiB under way, so over
a WAN the 140 MB of `ssms` shares should add some 35 round trips. That was not measured.

The same run, without the targets, is a test. It took 95 s on two contended cores.
