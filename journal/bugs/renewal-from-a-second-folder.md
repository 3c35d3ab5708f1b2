# A renewal from a second folder left nodes that could not start (TC2)

**Who found it.** An independent check of the operator's tools.

**How it showed.** One administrator replaced three acceptors. Another, who had not fetched, ran `cert issue --all`, which succeeded. After the hand-out, the three exited at their next start, and the cluster was down.

**Cause.** A node's certificate names its generation, and `cert issue` took that from the folder's file without asking.

**Fix.** It issues nothing if a keeper has a later configuration in which a named node has another generation. It says to run `fetch`.
No keeper answers a folder whose own certificate has expired, so if that one is to be renewed too, it comes first.

**Test.** `nothing_is_issued_for_a_node_that_another_folder_has_replaced`.

**Cost.** Issuing for a node first asks the keepers, and waits a few seconds if one hangs.

**What is left.** Issuing must work in an outage, so nothing is checked if no keeper answers, or if this folder's own certificate has expired and is not among those named.
