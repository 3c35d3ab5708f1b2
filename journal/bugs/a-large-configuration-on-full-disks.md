# TQ3: a large configuration could not change on full disks

**Who found it.** An independent check of [the fix for K166](a-delete-that-waits-a-whole-pass.md), which caused it.

**How it showed.** With 200 clients in the configuration and three acceptors almost full, the second `cert revoke` waited without end.

**Cause.** Every command over 16 KiB was held while the clients' budget was overdrawn, also those that had never been subject to it.

**Fix.** Only a command that has asked `Transaction::is_held` is held for its size.

**Test.** `a_command_that_heeds_no_hold_is_not_rationed_by_its_size`.
