# PV2: a chain of certificates froze a node's links

**How it showed.** A chain of 63 KB that no authority had signed held a thread for 13 to 24 s. An acceptor could show it in a handshake or a
renewal, and a stranger at any port. The log stopped.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The search for a path tries every intermediate with the right name at every level, and nothing limited them.

**Fix.** `net/src/short_chains.rs` wraps the only two verifiers, so every handshake, renewal and `cert accept` goes through it. A chain has at most
16 KiB and six intermediates, and only two of those may have the same name, as when an authority changes its key. That leaves a handful of paths.
A limit on the length alone would not do: four namesakes take 65 signature checks to refute.

**Tests.** `TestHostileChain…` in `verify/scenarios/hostile_links_test.go`, and `crates/cluster/net/tests/links/chains.rs`.

**Cost.** Each intermediate is parsed once more. A longer chain is refused with its reason.

## An independent attempt to break it

It held. The four tests pass with peer protocol 8. A stranger's intermediates now reach `x509-parser`, where a panic would end the node: 2.8 million mutations of a
certificate with some twenty kinds of extension caused none. By reading: a file that lists two of its authorities twice is refused, with the reason, though it is honest.
Without the fix, the tests of the renewal and of the client port failed. That of the acceptors' ports passed narrowly on four cores, with 606 writes and a pause of 6.7 s.
Its one caller leaves gaps. `TestHostileChainsFromSeveralCallersStopNoAcceptor` has eight, and at 0acf3d4 it failed 2 of 2 runs on three cores.
