# Leaving protocol 12, and still opening its folders

**Problem.** 0.4.0 speaks protocols 13 and 14. Folders of 0.1.0 and 0.2.0 have 12 in their committed configuration, or no number, and must still open.
With only the numbers raised, `serve` refused them. And some sixty lines asked `is_upgraded`, which now means 14, about fixes that belong to 13.

## What a node does with such a folder

| option | why, or why not |
|---|---|
| Refuse, until the operator writes `protocol = 13` in every node's file | The code had this for a node that skipped a release. It is a step on ten machines, and the promise is that the folders open. |
| Take it for 14 | Then 0.3.0 and 0.4.0 would refuse each other in both directions. But one node that slept through the step to 13 would write v11 in a cluster that can still go back. |
| Raise the number when the file is parsed | Then `apply` would take an edit from 13 down to 12 for no change, and commit that text for nodes of 0.3.0 to read. |
| **Take it for 13** | Chosen. It is one `max` in `View::protocol`. The folder is stamped v10 before anything is written, and `upgrade` commits 14 straight from 12. A node that skipped a protocol no longer needs a new file. |

**The cost.** If 0.4.0 is rolled into a running cluster of 0.3.0 that is still on 12, links work in one direction only: 0.4.0 refuses those callers, and they take it for a node that heard
of the upgrade first. `status` shows the refusals. That mix is not supported, and the changelog's first step rules it out.

## What went, and what stays

Gone are all branches on the protocol in `records`, `trail`, `etcd-api` and `backup`, the leases' steps without tickets, the poll of every shard before a keeper's first Grant, the keeper's own
audit of revoked keys, and shared audit pages. TB2 and BK21 arose only under 12, so their tests now pass.

- **Readers stay:** leases and copies with grant 0 or an odd one, pages without an owner, ids that were forgotten before minutes were noted, the second form of a request id, and recovery's count of six.
- **Two fields stay,** because 0.3.0 reads them under protocol 13: `Reply::is_upgraded` and `Grant::is_upgraded_everywhere`. This release always sends true.
- **Ticket 0 is a ticket.** A copy that protocol 12 left in doubt has it, and so has one that a load brings. It needed a second question to the home only while a revoke could pass a shard without putting its copy in doubt.
- **Harmless leftovers** still allow for a running keeper of 0.2.0: its missing time in `backup/clock.rs`, `loaded_revision` in `transfer`, and the second round of `forget_keys`.

## Tests

Tests that led with protocol 12 now plant the rows that such a leader wrote (`records/tests/records/protocol-12/`, dumped just before the code was deleted).
The mutant `ids-after-a-clock-was-ahead` merged the ledger's spans into one. Since minutes are always noted, no test of a jump depends on the spans, so it now skips the minutes.

`scripts/rolling-upgrade` ran from the real 0d697c23. Once openings named witnesses, that program could no longer decode the directory of an upgraded folder, and so never saw protocol 14 there.
It refuses the folder by its stamp, and the test now takes either refusal.

At first the stamp went to v11 a few milliseconds after a node heard of protocol 14, and nothing waited for that. Now the view shows 14 only once the stamp is durable, and tries again if that fails (`net/stamp.rs`).
A keeper ends its links when its own view changes, and its new ones are answered only once the listener has stamped its folder too.

One gap is left, by reading. A message of 14 can still take an old link in the moment before that ends, or one that the slower node had dialled. Stamping every folder before the commit would close it, but then
an upgrade that failed could not go back.
