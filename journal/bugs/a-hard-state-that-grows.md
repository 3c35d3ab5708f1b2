# PV5: one folder took `recover` to gigabytes

**How it showed.** A hard state of 16 MiB with a right checksum took `recover` to 2.8 GB.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The file was read whole and decoded without a limit, and held the list of [PV3](a-directory-from-an-acceptor.md).

**Fix.** That list is limited. Only the first 4 MiB of a hard state are read, which is twice what a promise could repeat of it. An entry's head has at most
512 bytes, and `inspect` decodes no `directory` over 6 MiB.

**Tests.** `TestHostileHardStateDoesNotExhaustRecover`, and `crates/testing/fuzz-targets/tests/growth.rs`.

**Cost.** None.

## An independent attempt to break it

It held. By reading: an entry's head has no list, and an honest hard state grows only with the opening's runs, which the older limit of 2 MiB on a promise would stop first.
The scenario's file of 16 MiB now fails at the limit on the file, so only `growth.rs` reaches the limit on the list.
