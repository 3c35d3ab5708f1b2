# Running it

- [seeing-it](../seeing-it.md): what metrics cost, what the status page showed, and how `inspect` reads a disk.
- [lying-to-the-tools](../lying-to-the-tools.md): what `recover`, `status` and `cert` took on an acceptor's word, and `declare-lost`.
- [tools-and-values](../tools-and-values.md): salvaging values, records that are beyond saving, and auditing what releases tell.
- [rehearsal](../rehearsal.md): following the runbook as a newcomer, and where it misled.
- [operating-details](../operating-details.md): rare cases and constants that the manual leaves out.
- [slips](../slips.md): refusing values that cannot be meant while stored files go on opening, when commands ask, and how much history is kept.
- [ordinary-infrastructure](../ordinary-infrastructure.md): requests that are not gRPC, a stalled log, `/health`, slow names, and ends of connections.
- [backups](../backups.md): a client that follows each shard, a copy that needs no history, and a chain of sealed entries.
- [the-drill](../the-drill.md): the audit trail, `cluster.toml` and erasures in a restore, and large deletes that count whole.
- [hospital-targets](../hospital-targets.md): each target for backups, erasure, auditing, upgrades, installing and applications, with its figure.
- [import](../import.md): loading rows with their own revisions through the log, reading old sources quickly, the switch-over, and packages.
- [rolling-upgrades](../rolling-upgrades.md): a committed protocol, two spoken at once, and a stand-in for the next release.
- [leaving-protocol-12](../leaving-protocol-12.md): old folders go on under protocol 13, and what was deleted with 12.
- [other-peoples-suites](../other-peoples-suites.md): what the tests of Kubernetes, etcd and three libraries showed, and a first record without `etcdctl`.
- [json-gateway](../json-gateway.md): JSON through a gRPC connection in memory, gzip, and wildcards that widen no old right.
- [erasure](../erasure.md): taking one prefix out of the history, what watchers and backups are told, and knowing that it has left a disk.
- [audit-trail](../audit-trail.md): pages of events in the log, their filters and chain, and what they cost.
- [plan](../plan.md): what `blindlog plan` foretells, and how near it comes.
- [one-moment-for-all-shards](../one-moment-for-all-shards.md): why a restore with shards may go back to a whole second.
- [limits-of-a-container](../limits-of-a-container.md): refused threads, and sizing a node from its memory.
- [small-wrong-answers](../small-wrong-answers.md): exact JSON numbers, a transaction's own puts, an import's trail, and a test that failed by chance.
- [stale-reads](../stale-reads.md): reading charts while no leader can confirm them.
- [fit-for-a-hospital](../fit-for-a-hospital.md): the auditor's feed, slow requests, metrics by client, and containers.
