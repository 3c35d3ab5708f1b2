# `replace --cancel` said to stop an acceptor that still voted (O1)

**How it showed.** Of two shards, one had moved to three new acceptors when their replacements were cancelled. They were stopped, as the command said, and that shard had no leader until they were started again.
With one such acceptor, the shard had one failure less to spare.

**Who found it.** A tester of the operator's tools.

**Cause.** A cancellation is allowed while the old acceptor votes in any shard. Where the move has ended, the old one has erased its shares, and the replacement votes until it is filled again.

**Fix.** The moves were right, and the instruction was wrong. The command and the runbook now say to keep the replacement running until `status` no longer lists it, as for any acceptor that leaves.

**Test.** `ACancelledAcceptorIsToBeKeptRunning` checks the instruction, and fails without the fix.

**Cost.** None.
