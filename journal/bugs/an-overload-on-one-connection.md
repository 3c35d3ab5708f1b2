# An overload of large writes on one connection (A12)

**How it showed.** One stock client offered twice what links of 50 Mbit/s carry, with a deadline of 5 s. With puts of 256 KiB, 62 to 91% of the possible were saved, where the aim is 70%.
With puts of 100 KiB, 59% were saved in one run, and 126 puts timed out. The test with 30 connections passes.

**Who found it.** A tester of [another fix](an-import-beside-a-link-test.md), as a control. It was so before that fix too.

**Cause.** By reading, not by a trace: a connection's large writes wait their turn in [slow start](an-import-that-began-too-fast.md), which takes them for an import, and refuses none. So some reach the log only near their deadline.

**Fix.** [One queue and one budget](../one-budget.md) removed slow start. Every write now goes to the keeper at once, and only one whose deadline is over 12 s away waits after a refusal.

**Test.** `TestAnOverloadOfLargeWritesOnOneConnectionIsRefused` failed in about a quarter of its runs before.
