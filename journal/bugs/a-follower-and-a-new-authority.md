# A new authority stalled a following backup (TX4)

**Who found it.** An independent check of the operator's tools.

**How it showed.** The authority was changed in the folder that the follower ran from. At its next reconnection it refused the keepers for two minutes, and SIGTERM failed meanwhile.

**Cause.** It read its certificates only when a try began, and a try outlasts two minutes of failed handshakes.

**Fix.** It begins a new try once its certificate or the authority's file has changed, and the keepers answer with the new ones.

**Test.** `TestABackupFollowsItsKeepersToANewAuthority`. **Cost.** It reads two files each second, and pauses for two seconds at each change.
