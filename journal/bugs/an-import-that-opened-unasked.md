# `import` with no terminal switched over unasked (K111)

**Who found it.** An independent check of the admitted limits.

**How it showed.** Run from a script beside a source that happened to be idle, it opened the new cluster. The source's next acknowledged write was not copied.

**Cause.** A source that did not change during the run counted as stopped.

**Fix.** Only `yes` or `--yes` says that. If the input ends without it, the command fails and the cluster stays closed, unless `--follow` was given.

**Test.** `TestWithNobodyToAskTheNewClusterStaysClosed`. **Cost.** Scripts must pass `--yes` or `--follow`.
