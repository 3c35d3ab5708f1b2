# A backup's entry with no generation panicked the command (K147)

**Who found it.** An independent check of the code.

**How it showed.** By reading. It takes the key.

**Cause.** Entries were trusted once they opened.

**Fix.** One with no generation, or with a pack of an unknown shard, is named as damaged.

**Test.** `an_entry_without_a_generation_is_named`. **Cost.** None.
