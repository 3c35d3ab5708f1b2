# The fifth check of every promise

An independent check of 0.2.0's first changes, by a tester who wrote none of the product's code: one sync for each batch, sealed values, the pipelined executor,
counts, repair in windows, request ids, and the opening of format v8. Every node was its own process.

**At 3826dc5b no write was lost and no answer was wrong, in 78 runs with 1,510,935 recorded requests.**

    ./promise-check -seed 22300 -parallel 10 -earlier path/to/blindlog-a8e91248

That took 480 s on 32 shared cores. It ends in 75 held, none broken and 8 not checked: S8, S9, S10, T4, H3, O5, O9 and O12.
Nothing was left `not judged`, and nothing was run again. Its three controls were noticed; the one without syncs found lost writes, and did not stop.
Writes resumed within 1.0 s of a leader's death, and a slow leader was replaced within 2.2 s. 16,027 tries of writes with ids were repeats.

One change to the program came after that build: 26c973d3, which overlaps runs only while a whole batch of credit is left. With it, at c37b5588, five scenarios ran with seed 22301 on four cores:
`chaos`, `odd-tuning`, `ids-failovers`, `overload-keepers` and `overload-syncs`. They held, with 127,777 requests.
The whole harness was then run on that program with seed 23400, by one of its authors: again 75 held, none broken and 8 not checked, in 78 runs with 1,455,466 requests.

## New promises

The 74 of [the list](../verify/promises/PROMISES.md) stay, and nine were added.

| promise | scenario | what it does |
|---|---|---|
| L12 to L14, request ids | `ids-failovers`, `ids-chaos` | Every write has an id and is repeated at any keeper. One try in ten hangs up within 50 ms, and one write in eight races a copy of itself. Old writes are replayed throughout, and after a rebuild from shares. Every answer must equal the first. |
| L15, exact counts | `counts` | 24,000 keys come and go in runs. Pages and counts, now, in the past and inside writes, meet crashes and wiped keepers. |
| L16, requests that are not gRPC | `not-grpc` | Sixteen kinds of request over three transports. |
| O11, slips | `slips` | Four dangerous edits through four commands, dry runs, and values that cannot be meant. |
| O10, old data | `upgrade-chaos`, `upgrade-refill` | a8e91248 writes under load and loses power, with two nodes behind. Today's program is crashed three times as it starts. |
| D11, no self-repair without cause | all | A node that mends itself gives right answers, so the logs are searched for that. |
| O12, the default history | none | It takes more than 16 GiB of records to see. A unit test covers it, scaled down. |

## While the changes arrived

On four crowded cores. No write was lost and no answer was wrong.

| what | builds | result |
|---|---|---|
| 63 runs of scenarios, seeds 21000 to 21070 | as each change landed | No fault of the product. Three faults of the harness, below. |
| The v8 fixtures | three builds | passed |
| A live upgrade: 51,767 records, 420 MB at each keeper, killed under load. Then four kills during the first starts and the conversion, a restart, and a rebuild from shares. | a8e91248 to e2e20f33 | The same digest of every record at each keeper, at every step. No old file of values was left. |
| The campaign with `-ids`: 16 rounds, with `-heavy` and with three shards among them | up to f7b310a5 | No write was doubled or left unanswered. One more round failed, below. |

The journal and its replay, sealing on arrival, the pipeline, the sweep's read-ahead, the census, the counts and the ids' ledger were also read for ways to lose data. None was found.

### What failed, and why it was not the product

- **S1 found 2.2 to 3.2% of one acceptor's bytes at another,** where 2% is allowed. It sampled 32 bytes at offset 1000 of each block. With padding that never hit the signed watermarks, which all acceptors store.
  At random offsets a8e91248 has 3.4%, and every common run in either build is a label of under 110 bytes. Pieces now have 128 bytes, with the same limit, and the result is 0.00%.
- **The control with syncs turned off found no loss, because the cluster stopped.** The first guess was the scrub's writeback, but it happened with default tuning too.
  Some unsynced slots had survived the cut at some nodes. The likely cause is that blocks are now overwritten in place, which the kernel's own writeback makes durable with no commit of metadata.
  The control now accepts a stop, and checks with a file that the cut drops what was not synced. Of four runs, three found the loss and one stopped. `control-rollback` still requires the loss to be found.
- **The first `ids-*` runs broke A5.** The scenario stopped its own load, and then waited for service.
- **A heavy round with ids saved 33 of 60 writes in 90 s,** on four cores shared with three other clusters. Its senders went on every 500 ms while no write ever gave up, so the load had no bound.
  It now has the bound that writes without ids get from their timeout, and the round passed with the same seed. That run was less crowded too, so it does not show which of the two mattered.

## Changed tests

Every change to an existing test, oracle or mutant from a8e91248 to c37b5588 was read, apart from the client examples. The names of all tests and mutants were compared too.

| change | verdict |
|---|---|
| New fields and signatures, version numbers, `company`, `--yes`, gRPC's content type in raw calls, a reserved port | As strict. Without the content type those calls would have stopped at the new 415. |
| The simulator's oracle and the audit compare sealed bytes, or open them first | As strict. The oracle also requires now that no fragment is dealt at two addresses. |
| Simulated clients seal on arrival | As strict for the path that clients take. Sealing inside a transaction is left to the store's tests. |
| The simulator judges rot without the journal; a flipped byte is aimed before reserved room; planted entries are aimed at a log without padding | As strict. |
| The mutant for "fragments before their share" follows the new commit | As strict. |
| The mutant `search-behind-the-trim` is gone | Its mechanism is: the search now reads the index. The test that replaces it also checks keys and lengths. |
| One mutant of cleaning is now caught in the store's tests, and not in the simulator | Still caught by `./check`. |
| The tests of the fetcher's pages and of the pace were replaced with their mechanisms | The pace's ceiling is higher on purpose. Its floors are still asserted. |
| `an_opening_waits_for_a_standby_on_a_slow_link` waits for a secured slot | As strict: it had one by luck before. |
| `inspect` on a keeper's file; the audit flips a bit until its repair is seen | As strict. |
| Seven tests of costly requests filter where they counted, and one of `records` lists keys | **They had become easier in silence,** since a count is now cheap. Restored. `costly` here had the same gap, and got the same change. |
| `RedealErasesALargeValue`, in the campaign, follows the sealed bytes | It searched keepers for plaintext that is no longer there. A second reader found it as strict. |
| `rotAndScrub` ignores the journal's copy | Stricter than it had become. |
| `AcceptorFarBehindTheTrimPointCatchesUp` and `BothSitesLost` may run `declare-lost` | The first failed once. Both destroy all keepers and two acceptors under load, and a slot with only one or two survivors has always needed that command. They allow it only then. A second reader found it as strict. |
| The new test of a forgotten UUIDv7, after the simulator applied one twice under a clock set back | It requires two more refusals. It no longer requires that a 12-minute-old id passes after one from a fast clock was forgotten. |
| The unit test of congestion remembers 3 s, and not 60 | It follows a constant that was changed on purpose, and still tests both sides of it. **The product promises less:** repair stops yielding to a delay after 3 s. |
| A test of layouts takes another IPv6 address than `::1` for a second machine | As strict. `::1` and `127.0.0.1` now count as one machine, which refuses more. |
| S1's pieces, and the control above | A second reader found S1 as strict, and the control weaker in a run that stops. |

## Not checked

- An id's full ten minutes. These scenarios last under three.
- The whole campaign, with or without ids, and the mutants.
- An upgrade of more than 420 MB, and a power cut that tears a block. The loop devices drop whole writes; the simulator's disk tears them.
