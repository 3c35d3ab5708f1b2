# RC1: a client's bytes were replayed as a committed entry

**How it showed.** A client that may write only below `ward/` put look-alikes of log entries into its
keys. The segment was recycled as a standby's tail, and the standby was restarted when its log ended
just before one. It applied the look-alike in place of the real slot. A record outside the client's
rights was forged and an acknowledged write was lost, in the end on all ten nodes.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A header's checksum covered only the file's serial number and the offset, and both can be guessed.

**Fix.** Every segment and value file gets a salt: 64 bits from the operating system, kept in its name.
Each header, table block and trailer ends in a 64-bit MAC (SipHash-2-4) under that salt. Seeding CRC32
with it would have given 32 bits, and a file has room for a million guesses. Serial numbers still count
up, since a mixed folder is recognised by them. A keeper tells clients why it cannot read its store, so
errors show names with a `*` for the salt. A provider can read the salts of its own acceptor, whose files it
could forge anyway.

The in-memory disk draws salts from a seed. It is also stricter: a crash can bring a recycled file back
under its old name, or undo a shortening. A quarter of the simulator's values now look like frames.

**Tests.** `TestAClientsBytesAreNeverReplayedAsAnEntry` aims with all but the salt, and fails if it cannot.
It also fails if the standby is saved only by the check of its index.
`crates/storage/segments/tests/planted.rs` forges with the real code, into a recycled file, behind a torn header
and as a table. Each case first succeeds with the salt. The mutant is `no-salt-in-segments`.

**Cost.** A new format: `v2` in file names, and `v5` in the stamp. Older folders are refused and left
as they are, even without their stamp (`crates/tools/blindlog/tests/cli/formats.rs`). A frame is 4 bytes longer.

**An independent attempt to break it.** No way was found, by reading, for a client to learn a salt or to pass without it. But a salt travels with its file's name, so it does not
keep out a whole segment of another log. That [lost records, and is fixed](misplaced-index-table.md#an-independent-attempt-to-break-it).
