# At a keeper that was cut off, an import was answered two puts at a time (L10)

**How it showed.** Of 100 puts of 1 MiB on one connection, 85 had no answer after 30 s. Before, all were answered in 7 s.

**Who found it.** A tester of [the slow start for large writes](puts-that-waited-at-a-stop.md), which had caused it.

**Cause.** Only a write that succeeded made more room, and the others waited without a limit. So 2 MiB went in, waited their `request_timeout`, and the next 2 MiB followed.

**Fix.** After a write has failed, other than as one too many, all are let in until one succeeds. They then meet the checks that refuse in an outage.

**Test.** `TestAnImportAtAKeeperThatIsCutOffIsAnswered`. **Cost.** Such a put may wait twice `request_timeout`, and after a failover an import may arrive all at once.
