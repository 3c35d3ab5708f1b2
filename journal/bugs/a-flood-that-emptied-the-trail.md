# One client's flood pushed the others out of the audit trail (K127)

**Who found it.** An independent check of the admitted limits.

**How it showed.** 4,000 denied transactions removed another client's read in about a minute, and `audit --verify` called the trail whole.

**Cause.** A full trail dropped its oldest pages, whoever had filled it.

**Fix.** A busy client's calls go in pages of its own, and the shard keeps an account of each client's pages. A full trail empties the oldest page of the largest account, and keeps its
head, so the chain and earlier seals hold. Searches, `--verify` and backups show a `Discarded` event. Pages that are small or shared count as one more account. The leader reads the owner
from the page, so commands and backups are as before. Pages get owners once the cluster is upgraded.

| rejected | why |
|---|---|
| Record only a few keys of a denied call | Reads that are allowed flood as well. |
| Limit each name's rate | The busiest honest application fills 250 MB in minutes too. |
| Refuse a name that has used up its share | That stops the hospital's main application, for the six years that its pages are kept. |

**Test.** `a_flood_pushes_out_only_itself_and_that_is_marked`. **Cost.** Two small rows for each owned page. The busiest client's calls go sooner than before, by up to half beside quiet clients.

## Still open (K127b)

What belongs to no account still goes oldest first: the heads of emptied pages, and pages of under 2 KiB from a client. So a client that keeps just below that at every keeper fills the
default 250 MB in about two days, and so does a flood of some hundred gigabytes. Both figures are computed. Searches then say from when the trail is kept.
A fix needs a chain for each client, since one chain cannot lose a head from its middle. `a_long_trickle_pushes_out_no_other_client` shows it.
