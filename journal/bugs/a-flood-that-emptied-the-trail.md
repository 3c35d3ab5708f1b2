# One client's flood or trickle pushed the others out of the audit trail (K127, K127b)

**Who found it.** An independent check of the admitted limits. K127b was found by computing what the first fix left.

**How it showed.** 4,000 denied transactions removed another client's read in about a minute, and `audit --verify` called the trail whole. After the first fix it took a trickle of two days, or some hundred gigabytes.

**Cause.** A full trail dropped its oldest pages, whoever had filled it. The first fix emptied the large pages of the largest client. But small pages belonged to nobody, and one chain cannot lose a head from its middle.

**Fix.** From `upgrade` on, every page is one client's. A client's small pages and its large ones each form a chain, with an account of its size. A full trail takes the oldest page of the largest account.
Only the head of the last such page stays, which searches, `--verify` and backups show as a `Discarded` event. Numbers are still common to all pages, so commands and backups are as before.
No page then vouches for all others, so `--verify` adds one that lists the end of each chain. Seals keep their form, and earlier ones still fit.

| rejected | why |
|---|---|
| Record only a few keys of a denied call | Reads that are allowed flood as well. |
| Limit each name's rate | The busiest honest application fills 250 MB in minutes too. |
| Refuse a name that has used up its share | That stops the hospital's main application, for the six years that its pages are kept. |
| One chain, with a note in place of each run of dropped heads | Nothing binds the pages before the note, so they could be forged under an earlier seal. |
| Let quiet clients go on sharing pages | Two that trickle would push out a third. |

**Tests.** `a_flood_pushes_out_only_itself_and_that_is_marked`, `a_long_trickle_pushes_out_no_other_client`, `a_huge_flood_pushes_out_no_other_client`, `a_seal_outlasts_the_upgrade_and_discarded_pages`.

**Cost.** Each client that calls a keeper within four seconds pays for a page, about 300 bytes. `--verify` writes 50 bytes for each chain. A full trail must take its room from someone, so a client that has more than an equal share does lose calls to a newcomer, down to that share.
