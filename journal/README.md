# Journal

One file for each decision: the problem, what was tried, and what we got wrong. An entry describes
the code as it stood then; [docs/](../docs/architecture.md) describes it as it is.

| index | its entries are about |
|---|---|
| [The protocol](index/protocol.md) | Paxos, liars, elections, keys and rights |
| [Storage](index/storage.md) | Files, the index, values and cleaning |
| [Speed](index/speed.md) | Each bottleneck, and how it was measured |
| [Shards](index/shards.md) | Partitions, and changing the members |
| [Running it](index/operations.md) | Tools for operators |
| [Finding bugs](index/checks.md) | The model, the simulator, fault campaigns and independent checks |
| [Single bugs](bugs/README.md) | One bug each, with its cause and its fix |
