# The first check of every promise, after the first fixes

An independent check, by someone who wrote none of the fixes, against [the frozen list](../verify/promises/PROMISES.md). Every node was its own process.
**No write was lost and no answer was wrong, in 160 runs with 3.2 million recorded requests.** A11 and A12 are still broken, as they were at 0acf3d4.
No promise that held then was found broken.

| commit | `./promise-check` with | machine | runs | requests | time | broken |
|---|---|---|--:|--:|--:|---|
| f5501b7 | `-seed 11 -parallel 4` | 16 cores, crowded | 68 | 1,447,562 | 980 s | A11, A12 |
| **8e7dc05** | `-seed 13 -parallel 8` | 32 cores, with little else after the first minutes | 68 | 1,309,713 | 488 s | A11, A12 |
| **8e7dc05** | `-seed 14 -parallel 9 -only …` | 28 cores | 24 | 409,425 | 193 s | none |

The last ran the new scenarios, and `chaos.*|liars.*|power-cut.*|leader-and-two.*|amnesia.*|full-disk`. Both whole runs end in 65 held, 2 broken and 7 not checked.
At 8e7dc05 nothing was left `not judged`. In the logs of the whole runs, a store was reported damaged only in the scenarios that damage one.

## Broken at 8e7dc05, with seed 13

| promise | scenario | what was seen |
|---|---|---|
| A11 (PC5) | `heal` | After all keepers were capped at 50 Mbit/s, the usual latency took 5.5 and 3.0 s to return. After a partition it took 4.5, 1.0 and 1.0 s. |
| A12 (SL3) | `overload-links` | 45 puts/s all get through. Of 180 a second, none did. |
| A12 (SL3) | `overload-keepers` | 50 puts/s all get through. Of 200 a second, 27 did, and more timed out than were saved. |
| A12 (SL3) | `overload-acceptors` | 40 puts/s all get through. Of 160 a second, 38 did, and more timed out than were saved. |

**Not checked:** S8, S9, S10, T4, H3, O5 and O9. And `held` means only that these scenarios did not break a promise. The other
[known issues](../docs/known-issues.md) need recipes that the harness lacks, so the promises that they break are still broken.

## Repeated after the last fixes to revocation, bundles and `declare-lost`

    ./promise-check -seed 21 -parallel 2 -only 'rights|old-folder|recover.*|upkeep|sites-lost.*|replace'

With the product's code as of 6c0b540, on four crowded cores: nine runs, 64,885 requests, 178 s. **24 promises held and none was broken.**
Nothing was left `not judged`. These scenarios do not check the other 50, which include A11 and A12.

## What was added

Eleven scenarios, in twelve runs. No existing one was changed. Each has the usual recorded history, and all passed at 8e7dc05 in both sharing modes.
The last column is one run at 0acf3d4, with seed 21.

| scenario | what it does | at 0acf3d4 |
|---|---|---|
| `stranded`, also with shards | The standbys are cut off, late, hung or overloaded. The leader loses its acceptors one by one. Then two machines or a site lose power, and at times four more during the recovery. | broke A3 |
| `stranded-forgotten` | The same, but all lose power, the keepers are wiped and two acceptors are rolled back. It looks for a write that the `secured` watermark drops. | not run |
| `mid-refill` | The whole keepers crash, lose power or freeze while a third is refilled over slow links. | passed |
| `misplaced` | A keeper gets a table, an index, a segment, a file of values or a folder from its past or from another keeper, and leads alone. | broke D8, A5 |
| `recycled` | Keys and values hold real frames from the nodes' files. Nodes lose power every few seconds, also as they start. | not run |
| `full-keepers` | Small records fill the disks. Puts and deletes go on, and machines are killed and wiped. Nobody adds space. | broke A16, A17 |
| `full-acceptors` | The same at the acceptors. | passed |
| `costly` | Nested counts and comparisons over deleted keys, through failovers. Recorded puts, deletes and reads cross another emptied range meanwhile. | broke L9 |
| `strangers` | Four shapes of certificate chain, and handshakes that never go on, at every client and peer port, while nodes restart. | broke T2 |
| `old-folder` | Two folders issue certificates and an older one revokes them, twice, while a keeper is frozen. | broke S7 |
| `slow-clients` | Large reads over 1,500 and 600 kbit/s, with delay, and the second with loss. | broke L10 |

## Where this check is weak

- `mid-refill` and `full-acceptors` pass at 0acf3d4, so they do not show that SL1 and ST1 are fixed. In the first, the slow link alone moves the lead.
- `recycled` does not aim its frames, as the test of RC1 does.
- The records that fill the disks, the costly requests and the planted frames are not in the recorded history. The usual load beside them is.
- The shim does not slow or hang most reads of segments and values, which bypass the C library. A hung disk here mainly hangs writes and syncs.
- Of the fixes, those for SL2, SL1, SL4, ST1, ST2, ST3 and LG2 were read in part, and nothing was found. The others, and the later follow-ups, were only run.
