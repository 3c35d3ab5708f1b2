# The runbook gave false hope for five lost disks

**How it showed.** Five acceptors lost their disks, and were started empty 6 s later. No keeper restarted, yet the cluster stopped for good, waiting for a slot that "may have been acknowledged". With a gap of 3 s they were refilled, and so were three or four after 6 s.

**Who found it.** A tester of the operator's tools.

**Cause.** The runbook said that a leader that stays up refills them. But a leader that too few acceptors answer resigns, and a later term cannot tell from two shares what the last one committed. To go on would be [a guess](a-refill-on-a-guess.md).

**Fix.** The runbook now says so. The code is unchanged: this is three failures beyond the budget, nothing wrong is answered, and a leader that is cut off must resign. No test is added.
