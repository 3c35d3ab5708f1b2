# An independent check of turns and cold keepers

A model that wrote none of the code held e79236ab to [the promises](../verify/promises/PROMISES.md), on six cores of a busy machine. It looked at what is new since f7337536.
**It found no lost write, no wrong answer and no broken promise.**

## What ran

21 runs of `./promise-check` were judged, with seeds 1 and 2. They recorded 1,703,475 calls: 603,321 saved a write, and 377,100 were denied, refused or left in doubt.
The new scripts logged 242 faults. Those of `chaos` and `failovers` come on top.

| scenario | runs | the promise | the record |
|---|--:|---|---|
| `turns` | 2 | Gets are linearizable through 19 kinds of fault. Once `apply` returns, none goes by the old rights. | 24,586 gets beside 38 changes of rights |
| `stale` | 2 | Only a `serializable` range with the right is stale, and no more than it says. A restarted keeper gives none. `erase` and `cert revoke` fail and name a keeper that is cut off. | 15,487 stale answers |
| Both | | The trail has each answered get once, with its user, revision and outcome. | 201,299 gets |
| `cold-buckets`, `cold-chaos` | 4 | Keepers' buckets that are away or damaged lose nothing, beside crashes and erasures, and show no record. | Each ended in a rebuild from five acceptors |
| `passes` | 3 | Erasures and `redeal` drop nothing live, under overwrites and power cuts. | The same |
| `shedding` | 2 | A slow keeper's refusals make etcd's client apply no write twice. | 777 refusals |
| `on-demand` | 1 | Nine keepers serve three shards after a leader fails in a pause of 25 s. | |
| `trail-chaos` | 2 | The trail has each saved put once, and `audit --follow` at least once though it is killed. Most scenarios check this too. | 541,250 puts, and 344 runs of the feed, which repeated 64 |
| Four of them | | Watches that are asked for together lose and repeat nothing. | 18,175 watches, with 153,158 events |
| `peak` | 2 | `bench` gets no wrong answer beside kills, wipes and erasures. | 6,000 writes a second offered, and 5,246 and 5,322 saved. Its calls are not counted above. |
| `all-features-shards`, `audit-crashes`, `upgrade-features` from 0.3.0 | 3 | As before | |

In a throwaway copy we doubled lines of the trail, dropped events of watches, and ignored the stated age of stale answers. The checks noticed all three.

## Two runs that were not judged

- The first `peak` waited for `status` to call an overloaded cluster whole, beside three other clusters. It now goes on once every keeper serves.
- One `cold-buckets` could not put a bucket back, because a keeper that was wiped meanwhile had made the missing folder again. A node with no cold files does that on purpose. The script now allows for it, and the same seed passed.

## At 40,000 writes a second

`peak` with seed 2 ran once more, on d6a91b30 and all 32 cores, with 16 faults in 150 s. It saved 39,676 writes a second beside 19,678 reads. All 22 promises that it checks held, and no answer was wrong.
The longest gap between acknowledged writes was 0.8 s. Of the load's requests, 42,633 lost their connection, 4,802 were refused and 3 timed out.

## Not covered

- That rate with the `larkspur` delays, or with cuts. The check's own clients, whose whole record is checked, send about 700 calls a second beside `bench`.
- S3, a bucket that hangs, stores above 1 GB, and whether erased bytes leave disks and buckets.
- Whether deletes are in the trail once, and whether reads are after a power cut.
- What providers can learn from shares. Only disks, buckets, logs and packets were searched for plain text.
- Liars, promises of speed, and most older scenarios.
