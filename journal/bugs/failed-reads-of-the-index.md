# Failed reads of the index made a keeper discard a sound store

**Who found it.** An independent check of storage, as a lead.

**How it showed.** The index's files failed to read for 0.8 s at a start, while the log's read. The keeper erased its log and its index. One failed `open`, or one failed read of a table of 0.1.0, was enough too.

**Cause.** The index took every fault of the device for damage. It lacked the [second half of the rule](a-failed-read-was-taken-for-damage.md), that the rest of the file must read meanwhile.

**Fix.** `index/failed_reads.rs` judges all of the index's reads by that rule. A manifest, or a table of one sector, has no rest, so the tree's other files stand in for it. Otherwise the keeper exits, and has changed nothing.

**Test.** `failed_reads_are_damage_only_while_the_rest_of_the_tree_reads`, and the mutant `unread-index-is-damage`. `TestABadSectorInATableOfTheIndexIsRepaired` and `TestUnreadableIndexIsRefilled` still demand the repair.

**Cost.** A keeper with a table that never reads at all stays down until its folder is emptied, as with such a file of its log.
