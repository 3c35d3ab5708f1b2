# Keepers ended when their working directory was deleted

**How it showed.** The folder from which a campaign had been started was removed. It held nothing of the nodes', yet all three keepers of each cluster aborted at the same write.

**Who found it.** The fault campaign, by accident. A tester found the cause, and showed it alone.

**Cause.** For each new tree, the index's library makes a default path absolute, and panics if the working directory is gone.

**Fix.** `serve` makes its file's path absolute, and then moves to `/`.

**Test.** `TestKeepersOutliveTheirWorkingDirectory`.

**Cost.** A node's messages name its files by absolute paths.
