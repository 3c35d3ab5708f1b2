# A put that was not done marked branches for good (CL10)

**How it showed.** With shards and no `partition_depth`, a put of `a/b/c` that was rejected, or lay in a branch that did not run, had ranges on `a/`
refused for ever. One rejected put of 12,288 slashes left 97 MiB of marks.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Marks must come before the put, and were written before anything was known about it.

**Fix.** A command with puts that may lack marks goes under a guard (`records/branch.rs`). If none of those puts runs, its answer stands. Otherwise it
is undone, the branches of the puts that ran are marked, and it is sent again. In such a cluster a key may have at most 64 slashes.

**Tests.** `TestAPutThatIsNotDoneMarksNoBranch` and `TestOnePutLeavesFewMarks`.

**Cost.** One more commit for the first put under a branch at each keeper, and the new limit. Marks still stay if a put would have been done, and
then fails at its second try, or its client leaves.

## An independent attempt to break it

**Broke: a transaction that puts `a/b/c` and has a range on `a/`.** Where both are in one shard, its first try asked for marks, and those had its second try rejected.
So nothing was put, and `a/` was refused for good: 11 of 20 prefixes, with two shards. The guard now rejects such a transaction before any mark, and none of 20 is left.
`a_put_that_would_make_a_branch_of_its_own_range_asks_for_no_marks` shows it.

**Held: no incomplete range.** Three keepers raced nested transactions under fresh prefixes of four shards, and each keeper was killed in turn. As soon as a key could be
read, the ranges above it were tried at another keeper. None was answered, and 6,700 were refused as spanning shards.
