# `inspect` called a journal's headers scraps

**Who found it.** `./check`, once a restarted cluster had begun to write more slots than before, and so left a journal. It writes four where it wrote one, and then rests. The likely causes are the loading of request ids, and the audit events of the last run.

**How it showed.** `inspect` counted 50 to 60 bytes of each record in an acceptor's journal as torn or damaged. It raised no alarm. Behind that, the report counted the journal's copies of shares as labels, while `--csv` listed them as shares.

**Cause.** It knew the entries in a journal, and not the header of the record before them.

**Fix.** That header counts among the labels, and a share's copy among the shares, as a fragment's did.

**Test.** `inspect_accounts_for_every_byte_and_notices_what_is_planted`, unchanged. Without the fix it failed four runs of four on ext4.
