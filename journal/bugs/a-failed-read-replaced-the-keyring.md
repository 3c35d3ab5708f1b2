# AD1: one failed read cost a keeper its keyring

**Who found it.** An independent check of the admitted limits.

**How it showed.** One `EIO` at a start had a new key written over the sound keyring, and the whole folder was refilled.

**Cause.** `read_keyring` took a failed read for an empty file, as [other places did](a-failed-read-was-taken-for-damage.md).

**Fix.** The read is repeated for 0.8 s. Then the keeper exits, and has changed nothing. A keyring that reads and does not decrypt is replaced as before.
It is not kept under another name, since a rotation must leave nothing that a former disk key opens.

By reading, a node also took an unreadable `directory` for none, and so forgot its revocations until another node told it. That stops the start too.

**Tests.** `TestAKeyringThatCannotBeReadIsLeftAlone` and `TestADirectoryThatCannotBeReadIsLeftAlone`.

**Cost.** With a bad sector under the keyring, the operator must empty the folder. The message says so.
