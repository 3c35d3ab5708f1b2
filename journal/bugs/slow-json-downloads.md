# Slow JSON downloads held up all JSON calls of their name (AP10 = RV1)

**Who found it.** An independent check of the clients.

**How it showed.** Beside five slow ranges of 94 MiB, a small put had no answer in 90 s.

**Cause.** All responses waited in one queue, with no limit on time.

**Fix.** Those of up to 256 KiB have a pool of their own, and only streams wait for over 10 s.

**Test.** `a_slow_download_holds_up_no_small_response_and_no_large_one_for_long`.

**Cost.** Up to 256 MiB more memory. On HTTP/1, a reader that has stopped still keeps its room until its connection ends.
