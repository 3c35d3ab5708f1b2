# A node that started empty ran by the tuning of its first day (L7, M2)

**How it showed.** `history_age` had been raised, applied, and every node restarted. A keeper then lost its disk, and started empty as the runbook says. Once it led, it erased the older history, for all keepers and for good.
Likewise three acceptors lost their disks one at a time, and then refused all puts under a quota that had long been lifted.

**Who found it.** A tester of the operator's tools.

**Cause.** A node read its tuning once, from the later of its `cluster.toml` and the configuration saved in its folder. Nodes never rewrite that file, so with an empty or restored folder the tuning was as old as the machine.

**Fix.** The leader takes `history_age` and `history_bytes` from any configuration that is committed after the one that it started with, each time that it uses them (`Identity::tuning`).
Every node follows a quota that grows (`Account::raise_quota`). One that shrinks still waits for a restart, since only a log that is being opened sets aside the room [to get back under it](a-quota-below-what-is-stored.md).

**Tests.** `TestKeepersThatStartEmptyKeepTheCommittedHistory` and `TestNodesThatStartEmptyTakeTheCommittedQuota`.

**What the fix broke.** At first it also followed the node's file. A tester showed that an edit that was never applied then erased history at once. `TestAnEditThatIsNotAppliedErasesNoHistory` shows that it no longer does.
Another tester showed that it still did after a restart, as it always had. A keeper now keeps at least the history that is committed, whatever its file says.

**Cost.** A shorter history now takes effect with `apply`, and not at the next restart. That holds under `dev` too, so one test and the measuring scripts, which only edited the file, now apply it. For the other knobs, a node that started empty is like one that has not been restarted since they changed.

**Seen only by reading.** A new leader that had heard the configuration from no node could sweep once before it reads that from its log. Some 125 rounds of emptying or restoring all keepers did not show it.
