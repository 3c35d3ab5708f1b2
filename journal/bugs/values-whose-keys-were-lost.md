# Values whose keys were lost passed for present

**Who found it.** An independent check of large values, by reading.

**How it showed.** In a test of `store`, with `shamir`: a keeper lost its keyring while its oldest values were still those of 0.1.0. It kept the newer ones, which it could not decrypt, and left them out of its answers to other nodes.

**Cause.** Only the first value was tried. A client's read of a later one had the store start over without it, but the scrub and the reads for other nodes passed over it in silence, and no fetch replaces a value that is there.

**Fix.** Every read treats such a value as a client's did: the store starts over, and keeps only the values before it.

**Test.** `values_whose_keys_were_lost_are_fetched_again_though_they_follow_old_ones`.

**Cost.** Such a keeper starts over more than once.
