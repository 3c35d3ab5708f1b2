# The fix for clocks that go back trusted one clock, and missed small steps (TL1 to TL4, TO2 to TO4)

**Who found it.** An independent check of [that fix](a-backup-whose-end-was-in-the-future.md), which caused TL1, TL3 and half of TL2.

| id | how it showed | cause | fix |
|---|---|---|---|
| TL1 | With one keeper up, a run whose own clock was a month ahead pruned a fresh copy. | The fix ignored a lone keeper. | It holds the time back again. |
| TL2 | A run whose own clock was behind cost earlier times, and dated its changes too early. | One clock counted as a setback, and dated changes. | A setback takes two clocks. A clock that is behind the last date leaves the dating to the keeper. |
| TL3 | After a setback, 0.2.0's `restore --at` gave old values. | It takes dates for times. | Setbacks are stored only after `upgrade`. |
| TL4 | Clocks were ahead by less than the pause between two runs, and `--at` lacked later writes. | No run saw them go back. | See below. |

**Tests.** `TestATimeThatWouldLackAChangeIsRefused`, and two in `clock.rs`. `TestNoSetbackIsStoredBeforeTheUpgrade` shows TL3, and `TestARunWhoseOwnClockIsBehindDatesNoChangeEarly` the dating of TL2 and TO4.

**What is left.** Changes that are written or read while most keepers' clocks are wrong get wrong dates, as the manual says.

**A wrong guess.** The first form of TL4's fix took every change for dated. What stands in for an erased revision is not, so one erasure took all times off the list. `TestCommandsInAnyOrderLeaveWhatTheModelHas` caught that.

## The uptime

**Who found it.** An independent check of TL4's first fix, which took a change that a keeper dated before the backup's end for proof that the end had been ahead.

| id | how it showed | cause |
|---|---|---|
| TO2 | One keeper led for a moment with a wrong clock, and the next run gave up rightly dated times for good. | A keeper's date is no proof. |
| TO3 | After a Compact, the spoilt times stayed. | A difference reads no change. |
| TO4 | A run whose own clock was behind by less than the pause dated changes too early. | It was compared only with the last date. |

**Fix.** An entry has the machine's boot id and uptime from when its end was reached. That says what time it must be now, whatever the changes' dates. If two clocks show less, the end was ahead by that much,
and just those times are given up. If only this machine's does, the keepers date the changes. 0.2.0 reads the list of times too.

**Test.** `the_end_was_ahead_only_if_two_clocks_and_the_uptime_say_so`, and those above. **Cost.** 35 bytes an entry.

An independent check of that found that a run in a time namespace, whose uptime was 30 days more, gave up all times (TR2). The namespace's offsets now count as part of the boot id, and the uptime may gain 17 s a day.

## After a reboot, or on another machine

The uptime tells nothing there, so TO3 was left. Now each keeper tells its machine's uptime and its process's age with its time, and an entry keeps those too. A run that cannot use its own uptime goes by the keeper that vouches for the longest pause.
One whose machine has been rebooted still vouches for the age of its process, which began after the last run. No date of a change counts, so TO2 stays fixed, and a Compact hides nothing.

**Tests.** `an_end_that_was_ahead_shows_after_a_reboot`, and the end of `TestATimeThatWouldLackAChangeIsRefused`. **Cost.** About 60 bytes an entry for each keeper. 0.2.0 ignores the new fields, and its keepers tell no age.

## What is still open

If the backup's machine and all keepers' have been rebooted, only the times since the oldest keeper's start are given up. The earlier ones can lack writes, unless the lead is longer than the pause.
No clock has then run through the pause but the wall clocks, and a change that is dated before the backup's end looks the same in TO3 and TO2. To refuse there would let one wrong clock after a power cut cost a whole backup its times.
`an_end_that_was_ahead_shows_after_a_reboot_of_every_machine` is expected to fail.
