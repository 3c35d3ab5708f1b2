# PV1: one provider's folders made `recover` salvage a forged record

**How it showed.** In a pool, a provider with four machines dealt a batch of its own after the last slot, and wrote three shares of it
into three of its folders. `recover` called the forged record intact.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A folder's share number was its own claim. That is safe only while a provider has two folders. The vote on a suspect
`cluster.toml` counted folders too.

**Fix.** The operator names each folder, by its last component or as `NAME=FOLDER`. The signed openings give that name its number, and a
folder that claims another is left out. `cluster.toml` is only compared with them. Openings from before the log was last clean of former
holders do not count, since their providers may have been given other numbers since. For the same reason, two folders under the name of a
replaced acceptor are refused once that has happened. The vote on `cluster.toml` counts share numbers.

No rule can tell a false `cluster.toml` with three false folders from a true one. So if the folders that disagree with it claim three
numbers, `recover` stops and names them, and the operator, who knows where each came from, decides.

**Tests.** `crates/tools/blindlog/tests/cli/lying_pool.rs`.

**Cost.** A renamed copy needs `NAME=`. A folder that claims another number is no longer read, so its forged shares are not counted.

## An independent attempt to break it

By reading: a renamed folder, an old opening, a false `cluster.toml` and two folders under one name each count as no further number. What is left rests on the
operator, as the runbook says: a former holder's folder that is given in place of its successor's cannot be told from it, and its provider may have two other
numbers by then. The test of naming fails against the build from before the fix. The test of forging cannot read that build's folders, so it shows nothing there.
