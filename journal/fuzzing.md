# Fuzzing what comes after decoding

Most decoding is serde's, and no decoder as such failed. Every panic came from *using* a number
that had decoded well. So each target in `crates/testing/fuzz-targets` carries on: `replies` runs a real
keeper and seven real acceptors through an election, a recovery and a write, with one acceptor's
replies taken from the input. Targets repair checksums first, as an attacker would, and a counting
allocator bounds memory at 3 MiB plus 256 bytes for each byte of input.

| Found by | What | Who could cause it |
|---|---|---|
| Reading | A false trim point: the keeper emptied its store, led, and passed that point on | One acceptor |
| Reading | A ledger that grafts a slot onto another branch: a keeper panicked | One acceptor |
| Reading, and blind mutation | The highest ballot: a keeper overflowed. One below it would have used up all ballots for good | One acceptor |
| Reading, and blind mutation | A write submitted to a candidate: a panic | A faulty keeper |
| Blind mutation | A trim point near 2^64: an acceptor could not start again; a standby overflowed | A faulty keeper |
| Blind mutation | A row's length overflowed a sum | Damage that passes a checksum |
| Guided, within 12 s | A batch's or a mark's totals overflowed | The same |
| Reading | A row whose history loops would be followed for ever | The same |

Each has a test in `found.rs`. Blind mutation missed the first two, which need a ledger that is
false and yet consistent; they were fixed before the first guided run.

After the fixes, libFuzzer ran each of the 14 targets for 150 s on one core of a 32-core VM, and
found nothing: from 60,000 inputs for the two that run a whole keeper to 15 million for `frames`.
`fuzz/run` repeats that, and `cargo test` tries 5,000 blind mutations of each in about 10 s.

Six targets came with values: `value-files`, `addresses`, `fragments`, `entries`, `commands-with-values` and
`replies-with-values`. `requests` and `keeper-messages` gained seeds. They have had blind mutation only, which found:

| what | who could cause it |
|---|---|
| A release that reached past the last slot looped for ever, as would a fetch | A faulty keeper |
| A release's trim point near 2^64: an acceptor could not start again | A faulty keeper |
| An entry with another slot's values overflowed an address | A faulty keeper |
| An entry under a site key that the leader lacks: a panic | A faulty keeper |
| A table with a wrong length hid a value from some reads and not others | Damage that passes a checksum |

Three targets take a whole folder of real files: `backup`, `keyrings` and `index-files`. Their contents are authenticated with a key that no attacker has,
so these targets do not repair that. They require the true records or an error, and that a refused start changes no file.
Contents that a holder of the key has forged are therefore not tried. By reading, a backup's entry with no generation, or with a pack of an unknown shard, would panic the command.

Nine cover what came with 0.2.0: `json`, `gzip`, `operations`, `metadata`, `description`, `audit-events`, `audit-pages`, `loads` and `features`.
The last two make whole histories, and require that ranges, counts and leases agree. [Their guided runs](promise-check-8.md#the-secrecy-audit-and-fuzzing) found one bug.

Not fuzzed: TLS, HTTP/2 and gRPC framing, and the index tables of format v8.
