# A following backup did not know of keepers that had moved (TN3, TN4, TU1, TX2, TZ1)

**Who found it.** An independent check of the runbook.

**How it showed.** After one keeper was replaced, the backup lacked its last reads at SIGTERM. After all three were, it stood still for two minutes, or for good if it ran from a copy of the folder.

**Cause.** It took the keepers' addresses once, from its own file.

**Fix.** It goes by the committed configuration if that is newer, asks that one's keepers for the next, and begins a new try once a shard's addresses have changed.

**Test.** `TestABackupFollowsItsKeepersToNewMachines`. **Cost.** The backup pauses for two seconds at each step of a move. It asks every five seconds, so if all keepers are replaced quicker than that, only its file can tell it.

## An edit that was not applied (TU1)

An independent check of that fix found that a follower then also went by an edit of its file that nobody had applied, and so left its keepers for addresses where none was.
It now reads its file again only once that has a later version. Test: `an_edit_of_the_file_moves_no_keeper_until_it_is_applied`.

## An edit that was applied (TX2)

Keepers take a new `client` address only when they are restarted. Until then the follower dialled only the new ones, and stored nothing. That was a lead from reading, and an independent check showed it too.
It now leaves the old addresses only once as many of each shard's keepers answer at the new ones. A first fix left them for a single keeper, and stood still if that one died (TZ1). Test: `TestABackupStaysWithKeepersThatHaveNotTakenTheirNewAddresses`.
A run that begins in that time, or begins again after an outage, has only the new addresses, and says that they do not answer.

## What is still open

A follower dials only old addresses or only new ones. If one shard's keepers have all taken new ones and none of another's has, it stands still until one does (TZ2). Dialling both was not built: each dead address would delay it every ten seconds, for good.
`TestABackupFollowsOneShardToNewAddresses` is expected to fail.
