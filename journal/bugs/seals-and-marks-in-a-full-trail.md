# Seals pushed out quiet clients, and a restored trail hid its gaps (TK1, TK2)

**Who found it.** An independent check of [the fix for K127b](a-flood-that-emptied-the-trail.md), which caused the first.

**How it showed.** Repeated `audit --verify` removed twenty quiet clients' calls from a full trail. After a restore, `--user`, `--until` and `--verify` no longer showed `Discarded`.

**Cause.** Seals counted as pages without an owner, and when those have the most, the oldest page of all goes. A restored `Discarded` was an ordinary page, which searches sifted like any call.

**Fix.** Seals are an account that loses its own oldest pages, but for the last two. A seal whose page is gone fails the check, and the message names both causes.
A page that names no keeper is a mark, and every search shows it that would have shown the original.

**Tests.** `repeated_checks_push_out_no_client`, and `left_after` in the tests of floods. **Cost.** In a full trail, an old seal may be gone before the calls that it covered.
