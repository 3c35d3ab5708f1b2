# DK5: the scrub never found rot under some pages

**Who found it.** An independent check of storage.

**How it showed.** A bit flipped on the device, and twenty passes reported nothing.

**Cause.** The scrub read segments through the page cache, and then dropped the range. Linux drops only whole pages, so those at the ends of each step stayed.

**Fix.** Segments are scrubbed with direct reads, as values were. So are the second look at a bad entry, and the hard state.

**Test.** `the_scrub_finds_rot_beneath_the_cache`, in `segments`.

**Cost.** None.
