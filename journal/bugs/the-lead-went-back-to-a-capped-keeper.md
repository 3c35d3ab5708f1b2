# K150: the lead went back to a capped keeper

**Who found it.** It was [found by reading](../promise-check-11.md#findings). An independent check of the admitted faults showed it on real processes.

**How it showed.** A leader with a capped link gave way to a standby that lacked 60 values. That one gave way again with `it has much to fetch`, which made three elections in 5 s.

**Cause.** Having more values won the lead with no trial, and a capped link looks quick while it is idle.

**Fix.** That merit no longer counts for an impaired keeper (`ranking/order.rs`). One that lost the lead for slowness is impaired until it passes a trial. It still replaces a leader that cannot serve.

**Test.** `the_lead_does_not_go_back_to_a_capped_keeper_for_its_values` in the simulator.

**A wrong guess.** The story first had three values, and showed nothing: the heir had them all before the capped keeper's first trial was over.

**Cost.** A leader that refills keeps the lead beside an impaired keeper that is whole. Requests for its missing values take a fetch meanwhile.
