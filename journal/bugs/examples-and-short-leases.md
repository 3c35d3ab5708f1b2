# The Python and Node examples lost short leases at a frozen standby (UG1)

**Who found it.** An independent check of the clients.

**How it showed.** One standby was paused. Of leases of 10 s that were renewed on time, Python lost 12 of 12 and Node 7 of 60.

**Cause.** Python gave each try of a renewal 10 s. In Node only pings ended the call, after up to 15 s.

**Fix.** A renewal that is unanswered for a second is also sent to the other keepers, and the first answer counts. Its own call stays, since [no time limit tells a slow keeper from a frozen one](java-renewals-at-a-frozen-keeper.md).

**Test.** `TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient`. One keeper answers only while the other holds the same renewal.

**Cost.** While renewals are slow, each goes to every keeper. Python takes a thread for each call.
