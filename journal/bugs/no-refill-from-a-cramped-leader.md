# TV1 and TV3: acceptors and `redeal` beside keepers without room for their values

**Who found it.** An independent check of [the fix for K144](no-keeper-with-room-for-the-values.md), which lets such keepers serve. 0.2.0 served nothing there. Neither bug lost anything.

## An empty acceptor never voted again (TV1)

**How it showed.** It stopped at the values that the leader held, and `replace` stood still likewise.

**Cause.** A backfill came only from the leader's files, whose refill had stopped for good.

**Fix.** Such a leader searches its index for the gap's missing values, and has them fetched into memory as for a read, two pages ahead of the backfill (`term/loan.rs`).
A page may take values from there. It is still compared with the list of live values before it leaves.

**Test.** `a_leader_with_no_room_for_its_values_refills_acceptors` in the simulator.

**Cost.** For each such acceptor, the leader takes 6 MiB for values and a search's memory, which is 1.1 GB among 250 million values.
By reading, a damaged fragment of a value that the leader lacks is still repaired only once there is room.

## A `redeal` filled the keepers' disks (TV3)

**How it showed.** Beside clients that only read, it used up every keeper's reserve, and then deletes were refused.

**Cause.** A read brings a missing value into memory, where the pass found it. Each keeper stored the new copy, and had no old one to free.

**Fix.** While the leader has no room for the values that it lacks, the pass leaves every value to its next lap. It still rewrites headers, so cleaning and erasures are not held up.

**Test.** `a_redeal_does_not_fill_keepers_that_have_no_room_for_their_values` in the simulator.

**Cost.** That `redeal` laps at its usual pace, and ends only once a keeper has room. It could not end before either, unless clients read every record.
