# `upgrade --without` shut out three voters (TJ8)

**Who found it.** An independent check of keys, rights and the configuration.

**How it showed.** A shard was still moving off an acceptor. `upgrade --without` that one and two more was accepted, and the shard stopped until one of them ran the new release.

**Cause.** It counted those that the shards' tables name, and not those that vote.

**Fix.** It counts both. Run again, it also waits until every shard has the protocol, which the same check noticed by reading.

**Test.** `an_acceptor_that_a_shard_is_leaving_counts_among_those_left_out`.
