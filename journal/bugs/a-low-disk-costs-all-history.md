# K108: a disk that is barely low costs all history (open)

**Who found it.** The manual admitted it.

**How it shows.** A disk stays under `reserve_bytes` and cleaning gains nothing. The sweep then takes all history, though its oldest part would have made enough room. Present records are not harmed.

**Cause.** Deleting must make room, so history has to go. But room comes back only after a pass over the log, long after the sweep has ended, and the leader is not told by how much a disk is short.

**The fix that is left to make.** Acceptors would report their shortfall, and the sweep would stop once it has freed that much. That needs a new field in their answers. It was not tried.
Two lying acceptors could still overstate theirs while a third is down, which is one fault more than the budget.

**Test.** `a_disk_that_is_barely_low_costs_only_the_oldest_history` in the simulator, which is expected to fail.
