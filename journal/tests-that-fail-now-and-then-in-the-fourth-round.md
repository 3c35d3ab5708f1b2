# Tests that fail now and then, in the fourth round

CI refused the third landing for one test that had passed here. So we looked for others, on ten cores of a 32-core VM whose disk was shared with other work.
About 600 different Go tests ran. No limit, timing, workload or seed was changed, and no existing test. One cause was found and fixed, [K195](bugs/a-modest-connection-behind-spent-credit.md).

**Crowded** means about one core for each test that shares cores, where `./check` has nearly three, and two to four tests on cores that should be one's own.
**Slowed** means cores of its own, of which a real-time loop took a quarter, since CI is about that much slower.

## Counts

| build | tests | cores | runs | failed |
|---|---|---|--:|--:|
| 3ce4d0e7, as CI builds it | Go tests that are new or changed since 542e491c | Mostly crowded | 252 | 0 |
| | Those that share cores, up to 20 s | Crowded | 314 | 2 |
| | The same, 21 to 45 s | Crowded | 58 | 0 |
| | Those with up to four cores of their own, up to 20 s | Crowded | 328 | 1 |
| | The same, 21 to 60 s | Crowded | 70 | 1 |
| | The two of `retries` | Crowded | 4 | 2 |
| | Rust: `cli` and `audit` twice, most others that use threads or ports three times, and those under a second 25 times | Crowded | 13,770 | 0 |
| Four builds of this landing, less optimised | Go tests that are new or changed in it | Mostly crowded or slowed | 334 | 0 |
| | Those of overload and watches, up to 40 s | Slowed | 58 | 1 |
| | After K195's fix: those of overload and refusals | Mostly slowed | 43 | 0 |
| | After it: those that share cores, up to 25 s | Crowded | 291 | 0 |
| | Rust: its two new tests with real time, 24 and 27 times, and `links`, `end_to_end` and `etcd-api` three times | Crowded | 387 | 0 |

An expected failure counts as passed if it failed with its own words. K195's further runs are in its file.

## The failures

| test | what happened | could CI see it? |
|---|---|---|
| `AnOverloadedLinkRefusesOnlyTheGreedyConnection` | K195. | Yes. Fixed. |
| `TheRunbookUndoesAMistake` | An acceptor did not answer `upgrade` in time. | Unlikely. It took twelve times as long as usual, beside two builds of all client examples. |
| `RandomWatchesAreToldWhatEtcdTells` | A write timed out in an election, in the same minute. | Unlikely, for the same reason. |
| `AStormOfRetriesEndsWithItsCause` | The storm outlasted its cap, and leaders gave way for slow links. We take it that the retries starved the relays, which run in the same process. | Unlikely. It shared its four cores with another such test. Alone on three it passed 10 runs of 10. |
| `AnOverloadIsRefusedOnArrivalAndTheRestIsSaved` | Keepers closed their clients' connections, and 28 to 48% was saved. | Unlikely. Its three clusters shared four cores with several other tests. Slowed, it passed 4 runs of 4 after K195's fix. |
| `NoLibraryDoublesOrLosesAWriteWhileKeepersAreKilled`, twice | The Node feed did not start. Two copies ran `npm install` in one folder at once. | No. It was not run again, so it has no valid run here. |

## Not run

- Tests that need more than four cores, among them K174's, which is still the thinnest known margin.
- Most Go tests of over a minute, those that share cores and take over 45 s, `failover`, `stream`, and `examples/clients/run` by itself.
- Most of what changed after 3fd907c2. On 6f8768c3, four changed tests and four of restores ran three or four times each, and none of those 26 runs failed.

## A margin that was left

The tests of `cli` share twelve ranges of ports, and one that waits for a range gives up after 120 s. All of them together take 65 s on 32 cores, so this needs a machine at about half speed. [It was widened later](tests-under-stalled-disks.md#the-tests-of-cli).
