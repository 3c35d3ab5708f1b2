# Keepers ended when their working directory was deleted

**How it showed.** The folder from which a campaign had been started was removed. It held nothing of the nodes', yet all three keepers of each cluster aborted at the same write.

**Who found it.** The fault campaign, by accident. A tester found the cause, and showed it alone.

**Cause.** For each new tree, the index's library makes a default path absolute, and panics if the working directory is gone.

**Fix.** `serve` makes its file's path absolute, and then moves to `/`.

**What the fix broke.** An independent check gave `--config ../cluster.toml`. The absolute path kept the `..`, so deleting that directory stopped the keepers at once. The folder of any path with `..` is now resolved.

**Tests.** `TestKeepersOutliveTheirWorkingDirectory` and `a_path_does_not_pass_through_the_working_directory`.

**Cost.** A node's messages name its files by absolute paths. A keeper stops if its folder is renamed while it runs, even if it was given a relative path.
