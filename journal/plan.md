# What `plan` foretells

`plan` left out history, the index and memory, and took repair times from the tuning. For Larkspur it asked for 4.0 TB on a keeper, where the defaults can use 5.6: history is a quarter of the live bytes, and the log may be twice those.

A model of the links is enough, since every repair that we measured ran at its link's speed or at a ceiling of its own. The constants in `config/plan/needs.rs` come from these:

| constant | from |
|---|---|
| 300 bytes beside each value | An acceptor received 2,830 bytes for each write of 8 KiB, at 4,000 to 22,000 a second. |
| 125 and 130 bytes for a record's rows; 600,000 records a second; filters | [The index at size](index-at-size.md). The 40 bytes of a value's reference are counted, not measured. |
| 20 and 40 kB/s for each acceptor | Its interface's counters: 20 in and 15 out when idle, and 60 out under load. |
| The ceilings of repairs | [Repairs in memory](repair-in-windows.md#measured) |

Against ten machines. The repairs are of 200,000 records of 8 KiB, with each keeper's link capped at 500 Mbit/s, and were run after the constants were set.

| | foretold | measured |
|---|--:|--:|
| A keeper sends, at 22,000 writes/s | 270 MB/s | 265 to 288 |
| It receives | 187 MB/s | 185 to 192 |
| An acceptor receives, at 200 writes/s | 0.61 MB/s | 0.63 |
| It sends | 47 kB/s | 41 |
| A keeper's memory, with 40 million small records | 2.1 GB | 1.4 to 2.1 |
| With 5.8 GB of records and history, after two minutes of overwrites | 1.6 GB | 1.2 to 1.3 |
| Its disk then, without the reserve | 11.7 GB | 10.6 at most |
| An acceptor's | 3.8 GB | 3.5 at most |
| A keeper is refilled | 31 s | 31 |
| An acceptor is refilled | 11 s | 10 |
| All keepers are whole | 61 s | 56 |

Memory misses the aim of 20%, on the safe side: `plan` counts all of `cache_bytes`, which these loads did not fill.

**Wrong at first:** we foretold 31 s for the last. The first keeper sends each value to both others over the one link.

These machines have packets of 60 KB. With 1,500 bytes, headers add 4% to what an acceptor receives, and acknowledgements up to 2% of that to what it sends, which `plan` does not count.
