# A site key, fixed for the cluster's life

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

Changing `sharing` had the same hole, guarded only by a comment. So all that shares depend on now
forms a *charter*, which each folder [records in its stamp](format-versions.md) and each connection
compares. A keeper with an edited file is stopped by its own folder or, if that is empty, by its peers.

We considered deriving the cluster's id from the key instead. That catches a key that is added or
changed, but not the deleted line, which is the likely one.

## Why it cannot be rotated in place

A dealing is for life, so each slot would have to name its key, keepers would hold several, and an
old one could go only after a full pass of cleaning, which an insert-only cluster never makes. And it
would buy little: providers are assumed to keep old shares, which the old key opens for ever.
`recover` already deals every record afresh into a new cluster, so `--new-site-key` there adds or
changes a key, offline.
