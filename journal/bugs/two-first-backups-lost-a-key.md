# Two first backups with one key file each made a key (TC1)

**Who found it.** An independent check of the operator's tools.

**How it showed.** Both succeeded, and one could never be read.

**Cause.** A key file was checked to be absent, and then renamed into place.

**Fix.** It is created exclusively, and the loser reads the winner's.

**Test.** `first_runs_that_begin_together_agree_on_the_key`. **Cost.** None.
