# The fault campaign, with shards

An independent check, written without reading the server's code.
[verify/PROMISES.md](../verify/PROMISES.md#with-shards) lists what it holds the system to. It ran on a
32-core VM whose load average was 150 to 320, with the nodes' folders in memory (tmpfs). A move that
takes a second took up to seven. That widened every window, but says nothing about speed.

    cd verify && go run ./campaign -shards 4 -soak 50 -seed N -only ...

No round found a wrong answer, a lost write or a leak. Four found a shard or a command stuck for good.

## Cutting links when nodes share one file

With one shard, each node's `cluster.toml` names its own relays, so any link can be cut. But `apply`
overwrites every copy with the same addresses. So there is one relay port for each target, and a
preloaded `connect` gives each process its own loopback address to call from. `rebalance` has one too,
and can be cut off like a node. Ending TLS in the relay, or looking up each socket's owner, would also
tell callers apart; neither was built, since one changes what nodes see and the other is slow.

## Rounds

| round | commit | seed | faults | requests | verdict |
|---|---|--:|--:|--:|---|
| moves/1 | f52c11e | 1 | 11 | 31,260 | **failed: a shard down for good** |
| moves/0, moves/2 | f52c11e | 1 | 80 | 192,092 | **failed: `rebalance` stuck** |
| moves/0 | 196b400 | 2 | 25 | 84,031 | **failed: the same** |
| stuck-shard/0 | f52c11e | 1 | 3 | 27,229 | **failed: too slow** |
| ghosts/0 | f52c11e | 1 | 12 | 40,768 | passed |
| zones/0, leader-and-two/0, nesting/0 | 196b400 | 2 | 70 | 120,919 | passed |
| power-cuts/0 | 1c1aea9 | 1 | 25 | 74,618 | passed |
| interruptions/0 | 1c1aea9 | 1 | 241 | 67,468 | passed |
| ranges/0, ranges/2 | 1c1aea9 | 1 | 2 | 92,890 | passed |
| stuck-shard/0 | 1c1aea9 | 1 | 10 | 97,269 | passed |
| ghosts/1 | 1c1aea9 | 1 | 12 | 127,695 | passed, once a wrong limit was replaced |
| moves/0, ghosts/0 | 1c1aea9 | 1 | 48 | 108,825 | **failed: `rebalance` gave up** |
| moves/1, moves/2 | 1c1aea9 | 1 | 98 | 439,287 | passed: 10 machines, 20, and 10 again |

"f52c11e" is a build of that commit's change from just before it was merged. Four more rounds, three
of `ranges` and one of `moves`, were stopped unfinished when a fix arrived.

## What was wrong with the system

- **A power cut during an acceptor's move took its shard down for good.** The old holder had stopped
  answering and the new one had not begun. A write was under way, so the election needed the seventh
  acceptor, while `rebalance` waited for a leader. All 20 machines were up. Since 1c1aea9 the old
  holder votes until the seat is handed over.
- **`rebalance`, killed between saving its file and sending it, never sent it.** Each rerun waited
  for a newcomer that had not been told. Three rounds of four hit this. Fixed in 1c1aea9.
- **Editions could fork** (found by hand). Two administrators each reached half the nodes, and both
  made edition 30. `status` said nothing, and the next `apply` discarded one edit. And `status` with an
  old file called a healthy cluster leaderless. Both were fixed in 1c1aea9, and tried again by hand.
- **That fix made `rebalance` give up** if most keepers took over a second to answer. d3994e2 waits.
- **Unexplained:** beside a flooded shard, another gave 181 answers in 90 s, where 200 are required.
  Just before, with no flood, 60 writes a keeper and 24 in a row had taken 15 s, so the machine is the
  likely cause. The round passed unchanged on the later commit. How much a stuck shard slows the others was not measured.

## What was wrong with the checks

- `ghosts/1` allowed 90 s for 20 moves, and failed at the eleventh while moving steadily. Now a
  `rebalance` must finish some move every 90 s.
- A round at `partition_depth = 1` could not start, since all of the load's keys are then one
  partition. It became a second round without a depth, and depth 1 is unchecked.

## Not run

With shards: `pairs`, `beyond-budget`, `soak`, `leaders`, the rest of `zones` and `leader-and-two`, and
anything under `-heavy`. Nor was any round run after 1c1aea9, though the rules for moves changed
again. The four scenarios in `scenarios/shards_test.go` passed on 65d788d.
