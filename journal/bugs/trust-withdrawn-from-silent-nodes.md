# OP4: trust was withdrawn from nodes that the administrator could not reach

**How it showed.** The providers took no new connections, while the keepers' links stayed up. `cert revoke --earlier --all` and
`cert retire-authorities` exited 0, five voting acceptors were shut out, and the cluster stopped. Since [OP2](revocation-from-any-folder.md),
`--earlier` from an old folder would also have ended a silent node's newer certificate.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A node that was silent for a second was taken not to be running. And `retire-authorities` counted the acceptors that were down only if
another one answered with an earlier certificate.

That also explains why `two_acceptors_cannot_keep_an_earlier_authority_or_others_keys_in_force` once failed on a busy machine, with
`retire-authorities` succeeding beside three acceptors that lagged: by the code, it does so only if all three miss that second.

**Fix.** A silent node counts as running with an unknown certificate, unless every shard of which it is a member has a serving leader, and no keeper
there hears it. For that, a keeper's status names the keepers that it hears. The commands ask again for 10 s before they refuse.
`retire-authorities` always needs a quorum of each shard to show the new authority, and names all nodes that did not. So an acceptor that hides
still holds up only the revocation of its own certificates.

**Tests.** `TestWithdrawingTrustSparesAcceptorsThatTheLeaderReaches`; `production::acceptors_that_are_silent_count_as_those_that_lag`;
`only_a_serving_leader_can_say_that_a_silent_node_is_not_in_use`.

**Cost.** A refusal takes 10 s. While a shard does not serve, none of its silent members can lose an earlier certificate, and a cluster that is
stopped cannot retire an authority. A node that is really down still loses every certificate but this folder's latest, as does one that is in no shard.

## The way out of a refusal in an outage

While a shard has no leader and one of its keepers is down, `retire-authorities` is refused. That is right: nothing then tells a stopped keeper from one that is out of
the command's reach, and no outage is ended by withdrawing trust. But the error said to stop the node, which does not help. It now names the shard, and says to start the silent
nodes or to get the shard serving first. So does that of `--earlier`. `TestRetiringAuthoritiesInAnOutageSaysWhatToDo` follows that advice, and fails without the change.
