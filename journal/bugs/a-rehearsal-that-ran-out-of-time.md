# A large delete was refused because its rehearsal ran out of time

**How it showed.** On an idle cluster with slow cores, a delete of 150,000 records got `too many requests`, and so did the next try.
The stated limit is about 200,000. `TestResponsesOfManyShortRecordsReachTheStatedLimits` failed that way, and so did one of three more such deletes.

**Who found it.** A tester who ran the isolated scenarios on a crowded machine.

**Cause.** A costly write is rehearsed before it is executed, and was refused if that took over a quarter of `request_timeout`.
This rehearsal is all computing, so no retry is quicker. It took 1.0 to 1.2 s of the 1.25 s, and a whole delete only 3.4 s of the client's 5 s.

**Fix.** A costly write's rehearsal may take half of `request_timeout`. Executing takes as long again, so a longer one could not be answered in time.

**Test.** `TestACostlyWriteThatIsRehearsedForOverAQuarterOfTheTimeoutIsDone`, in which slow reads stand in for a slow core.

**Cost.** On a machine that slow, such a write now keeps the others waiting for up to 2.5 s, and those that wait over 1.25 s are refused.
A machine that is slower still needs a longer `request_timeout`, or smaller deletes.
