# Journal

Each entry records one decision: the problem, the options with their numbers, and what we got wrong. It describes the code as it stood then.
[The architecture](../docs/architecture.md) describes it as it is, so read that first, with the [glossary](../docs/glossary.md) at hand.

## Twenty decisions to start with

**Keeping writes safe and secret**

1. [What a share is made of](share-format.md). Every stored byte depends on it, so it was settled before the first write.
2. [One dealing id for each term](one-dealing-id-per-term.md). It lets an acceptor describe its whole log in one promise.
3. [Leaders sign what acceptors store](signed-statements.md). An acceptor can then omit or repeat, but not invent, so any two may lie.
4. [A slot commits only once it is secured](stranded-slot.md). Otherwise a write with two shares can be neither rebuilt nor ruled out.
5. [Every restarted acceptor may have an old disk](admission-and-cold-start.md). How it gets its vote back, even after all have restarted.
6. [The site key](site-key.md). Secrecy from all providers together, at the price of a key that must not be lost.

**Serving clients**

7. [Keepers confirm reads](keepers-confirm-reads.md). A read no longer crosses the WAN.
8. [Request ids](request-ids.md). A retry is applied once, with no lookup for a new write.
9. [Watches read the log](watch.md). Writes pay nothing for them.
10. [Shards by partition](partitions.md). Why a transaction stays within one patient.
11. [Members change through consensus](membership.md). It replaced a design that a power cut could stop for good.

**Storage and speed**

12. [Values are stored apart from headers](value-separation.md). A record crosses the WAN once, and providers learn roughly when it dies.
13. [One sync for each batch](one-sync.md). A small journal commits headers and values together.
14. [Each keeper sends its own values](spreading-values.md). The leader's link is no longer the limit.
15. [One queue and one budget](one-budget.md). They replaced many flow controls.
16. [One ranking chooses the leader](one-ranking.md). It replaced forty rules.
17. [Where the time goes](the-first-step-of-growth.md). What a write costs, and what stands in the way of more.

**Knowing that it works**

18. [The simulator](simulator.md). Why random faults were not enough.
19. [The model runs the real code](model-check.md). An exhaustive search, with liars and lost disks.
20. [The secrecy audit](secrecy-audit.md). Recording all that a provider is sent, and trying to read it.

## All entries

| index | its entries are about |
|---|---|
| [The protocol](index/protocol.md) | Paxos, liars, elections, keys and rights |
| [Storage](index/storage.md) | Files, the index, values and cleaning |
| [Speed](index/speed.md) | Each bottleneck, and how it was measured |
| [Shards](index/shards.md) | Partitions, and changing the members |
| [Running it](index/operations.md) | Tools for operators |
| [Finding bugs](index/checks.md) | The model, the simulator, fault campaigns and independent checks |
| [Single bugs](bugs/README.md) | One bug each, with its cause and its fix |

[attempts/](attempts) keeps the patches of designs that were built and not chosen.
