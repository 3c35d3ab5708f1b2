# Leases aged while their renewals waited for cleaning (LD3)

**Found by** an independent check of earlier leads.

**How it showed.** On slow disks a renewal waited for 17 s, and was then told that its lease of 5 s was gone.

**Cause.** Runs that admitted no command still moved the lease clock.

**Fix.** The time before such a run does not count. A pause of 2 s after each, as after a refusal, could stop the clock for good under a steady load.

**Test.** `no_lease_ages_while_renewals_wait_for_cleaning`.

**Cost.** Leases end later by the time that writes waited.
