# A site key, and changing it online

## The problem

Any two providers hold three shares between them. Some hospitals cannot rule out that two are
compelled, or broken into, at once.

## The choice

HKDF takes the seed followed by the site key, where it took the seed alone. The sealing key and the
seed's masks both come from there, so nothing else changes: not a share's size, nor the passes over
a batch, nor any byte of a cluster without a key. `golden.py` has two more vectors for it.

Encrypting each batch under the site key first would have cost a second pass, and needed nonces
that stay unique for one key over the cluster's life. It was not built.

## The dangerous edit

A missing or wrong key file is easy: `cluster.toml` has a check value. The danger is the next step
of an operator who has lost the key, which is to delete that line. A keeper with a sound store would
start, lead, and deal *other bytes under the same tags* to any acceptor that needed catching up.
Nothing would notice until a recovery found no three shares that combine.

Changing `sharing` had the same hole, guarded only by a comment. So all that shares depend on
formed a *charter*, which each folder [records in its stamp](format-versions.md) and each connection
compares. A keeper with an edited file is stopped by its own folder or, if that is empty, by its peers.
The site key has since left the charter, and the sharing has not.

We considered deriving the cluster's id from the key instead. That catches a key that is added or
changed, but not the deleted line, which is the likely one.

## Changing it online

At first the key was for life: each slot would have to name its key, and an old one could go only after
a full pass, which sent every record again. Now a large value's key is in its header, so a pass over
headers is enough.

The hard part is a keeper that knows too little: an empty one, or one from an old backup with an old
`cluster.toml`. It is not harmless for it to lack a key. Three honest shares that do not open look like two
and a forgery, which uses up the budget on the wrong acceptors. Beside two real liars, recovery would then
rule out a slot that was acknowledged. And if it dealt even its first, empty batch under a key that the
others have destroyed, nobody could rebuild past that slot.

| where the keys are named | why not |
|---|---|
| The configuration alone | It is in the log, which cannot be read without the key. A directory may be of any age. |
| Each share, in the clear or inside the seed | It tells a missing key from a forgery, but changes every share's format. It does not say what to deal new slots under, or that a former key is no longer to be accepted. |
| The signed opening | Chosen. Phase 1 already guarantees the latest, a stale keeper already campaigns again under it, and `recover` already reads it. Shares are the same bytes as before. |

Each entry's seed also names its key, at ten more bytes on a keeper's disk. Going by slot number would be
wrong, because a later leader may overrule the opening that switched, and yet recover slots that followed it.
For the same reason one opening announces the key before the next uses it. The simulator confirms that:
without the announcement, one seed in about five thousand ends with a slot under a key that nothing names
(the mutant `site-key-not-announced`).

The old key may go when an *established opening* no longer names it, and not when the leader has trimmed.
Until acceptors hold that trim point, an empty keeper may be sent to an earlier one.

A keeper that lacks a key does not stop, since its opening may merely be old, and name a key that has
rightly been destroyed. It follows, does not lead, and is no spare. The refusal at start is only a courtesy.

Keepers could have passed the new key to each other. But it would then be in use before anyone had put it in
escrow, and keepers would have to write to `pki/`. So it travels as a file, and the leader waits for all keepers.
The price is that a keeper which is down holds up the change until it is back or replaced.

The deleted line is now refused as a change of configuration, and in a node's own file it changes nothing.
