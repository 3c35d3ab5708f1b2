# `site-key` and `redeal` could succeed, and leave pending edits out

**How it showed.** `site-key remove` in a cluster without a key exited with 0 and did not apply the edits in `cluster.toml`, though the guide said that it would. Such an edit may take a client's rights away.
So did `site-key change` and `redeal` if one was under way already.

**Who found it.** A tester.

**Cause.** Edits go in with a command's own change. These had none to commit.

**Fix.** They say that they do not apply the edits, and name `blindlog apply`. So does `site-key wait`. They do not apply them, because the same commands are run again only to watch, perhaps while the file is half edited.

**Test.** `TestACommandWithNothingToCommitSaysThatItLeavesEditsOut`. No test has a `redeal` under way beside an edit.

**Cost.** None. The exit status is still 0, so a script that edits the file should run `apply` itself.
