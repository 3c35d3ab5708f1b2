# JSON numbers, a transaction's own puts, and an import's trail

## JSON

The gateway read a request into a `serde_json::Value`. That rounds `9007199254740985.0` and keeps the last of two equal names.

`float_roundtrip` would still take `1.0000000000000000001` for 1. `arbitrary_precision` changes every user of `serde_json` in the program. `RawValue` parses each level again. So one pass over the text now turns whole numbers into plain digits, and a visitor refuses repeated names.
Line breaks were also removed from every string, so `"6\n0"` was 60. They now go only from base64.

## A transaction's own puts

To skip deleted keys, a range asks the counts, and must then look through all versions that those have not followed. Those lie in the order of writing, so N ranges after N puts read N² versions, and were refused.
From its second range on, a request now keeps them sorted by key. The first range still only scans, since most requests have one.

On a crowded machine, 2,000 puts and then 2,000 reads take 128 ms, against 93 ms with the reads first.

## An import's trail

The trail is copied in the pause, after the last comparison, so that it has the last calls. A run's pages replace those of earlier runs, which makes a repeated import safe, but also rules out copying it bit by bit from a source with shards.
Before the operator is asked, it is only read, to find a lack of room early. The room is judged by the pages' bytes without their rows' overhead, or a full trail would be refused by an equal cluster. A trail that only just fits may so lose its oldest pages, which `audit` marks as `Discarded`.

## A test of the import that failed by chance

`TestACompactOfTheSourceWhileItIsFollowedIsCarriedOver` failed once in CI. The visible end of its output was "another run has taken over", which looked like a race. But the first run says that in every pass, once the test writes to the source again, and the second run had opened the cluster. The failing line itself was cut off.

The comparison demands at least one event in each of six partitions. That run had about 300 random writes over 40 partitions after the compaction, so one of the six had none with a chance of 6 × (39/40)³⁰⁰, or once in 330 runs. 120 runs showed no other failure. The cause is therefore inferred, not seen.
The test now writes to each of the six. Its neighbour has 1,000 writes, for a chance of 10⁻¹⁰, and the others compare all keys.
