# K108: a disk that was barely low cost all history

**Who found it.** The manual admitted it.

**How it showed.** A disk stayed under `reserve_bytes` and cleaning gained nothing. The sweep then took all history, though its oldest part would have made enough room.

**Cause.** Room comes back only after a pass over the log. The sweep went on for as long as the disk was low, and so had taken everything long before that.

**Fix** (`term/forfeit.rs`). History goes in steps, and the executor counts what the sweep has dropped toward each.

- The first takes what the disks lack, and an eighth of the history. A shard takes only its part of the shortfall, by its part of the keeper's disk.
- The next is taken once cleaning has crossed the log and has gained nothing for 3.5 s. The margin doubles each time, so the fourth takes all.

The leader knows its own shortfall, and works out the least that the acceptors lack from the room that they report. So no message changes, and it holds before `upgrade` too.

**Rejected.** A cap on the history for the rest of the shortage, or for an hour: one large delete would then push out all of it, also after space had been added.

**Test.** `a_disk_that_is_barely_low_costs_only_the_oldest_history`, for both roles and both kinds of value, and the mutant `a-shortage-costs-all-history`.
The simulator's state machine had never told the store how much is history. It does now.

**Cost.** On a disk that history alone keeps filling, puts are refused for a moment about eight times as often. Where the shortfall is more than the leader can tell, they resume only after up to four passes.

**What no fix can cover.** A revision goes whole. A disk that lacks more than the history takes still costs all of it, since deleting must make room.
So do two acceptors that feign a shortage while a third is down, which is one fault more than the budget.
