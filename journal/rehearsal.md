# Following the runbook as a newcomer

Each command had its tests, but most of those run in `dev`'s one folder, where every node shares a
`cluster.toml`. So we followed [the runbook](../docs/operations.md) by hand, with two shards and a
site key, and each node in a folder of its own made from its bundle: rights, restarts, `replace`,
growing, draining, a machine lost in the middle of a move, both sites lost with and without the
administrator's folder, and `recover`. There was no load. Every drill ended with its records, but:

| what we met | what we did |
|---|---|
| `recover`, given an acceptor's `cluster.toml` as its help suggested, made a healthy cluster that refused every read. That copy has no rights, even for the administrator. | It says so. It cannot guess the rights. |
| It then said to `serve` each node, but had made no bundles. | It prints the steps. |
| With both sites lost, the new keepers ran on edition 17 and the old acceptors on 18. `replace` wrote the bundle before its last edition, and only keepers pass editions on. | Bundles are rewritten with every edition. |
| A replaced acceptor with a new address went on running. Under `dev` it exits, because it reads the shared file. | The runbook and the command say to stop it. |
| A drained keeper that was deleted from the file went on running too, and answered `no leader`. | The runbook has it stopped first. It still passes `/ready`, as far as we can tell from the code, since it has no shard to be unready for. |
| A waiting `rebalance` kept `replace` out, with the operating system's words for a lock. | It says what to do. |

From reading only: a name that is deleted from the file and later used again revives its old
certificate. The runbook warns of it, and nothing enforces it. *Since fixed: `apply` revokes what it finds deleted (`a_name_that_is_used_again_does_not_revive_its_certificate`).*
