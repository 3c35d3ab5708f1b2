# K38 to K42: checks that had been loosened, or were missing

An independent reading of the history found these. None was a fault of the system.

| | what was wrong | now |
|---|---|---|
| K38 | `slow-while-leaderless` mutated `Progress`, and not the keeper's call of it. | It mutates the call again. `an_outage_does_not_make_a_standby_seem_to_be_catching_up` fails without that call. |
| K39 | Only seeds showed that a term challenges nobody beside an earlier term's jobs. | `short_terms_on_slow_disks_pile_up_no_challenges` fails without that rule. |
| K39 | Nothing tested that a command tells another administrator's change from its own. | `another_change_to_the_same_file_is_not_taken_for_ours`. |
| K39 | Nothing tested that a feeder skips what a standby has from another. | `a_heartbeat_skips_what_a_follower_has_until_it_says_otherwise`. |
| K40 | CI allowed 9 s where 3 are promised, and skipped the moves under full load. | The isolated stage runs those four scenarios with `-timed`, if the machine has their cores. |
| K41 | No round ran at `partition_depth = 1`. | A scenario does. |
| K42 | No test missed the sync before a hard state. | `a_promise_reaches_the_disk_only_after_the_votes_before_it` fails without it. |

**Still without a test.** The auditor's rule for values that a redeal has replaced (seed 5687): four scripts were tried, and none failed without the rule. The bound on
one read of a retained log. And the rest of K41: an acceptor on half a link with `shamir`, and the 45 ms beside an import.

## What the promised times showed

In the first full check with `-timed`, five kinds of slow leader were replaced in 1.6 to 2.4 s. On a lossy link it took 3.1 s. By its log the new leader led after 1.7 s. Whether the rest went into
its first write, or into the test's own `status` over the lossy links, was not found out. So that became an open bug (A8), with a test of its own that was expected to fail at times.
In 24 more runs, two at a time, the longest were 3.3 s on a lossy link, 3.2 s on a delayed one (one miss), and just under 3 s with a capped disk.
At first the mark excused all six cases, which an independent check found too loose. The [links](bugs/a-new-leader-and-slow-standbys.md) and the [disk](bugs/one-slow-sync-at-the-heir.md) have since been fixed, and all six are held to 3 s.
