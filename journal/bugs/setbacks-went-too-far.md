# The fix for clocks that go back trusted one clock, and missed small steps (TL1 to TL4)

**Who found it.** An independent check of [that fix](a-backup-whose-end-was-in-the-future.md), which caused TL1, TL3 and half of TL2.

| id | how it showed | cause | fix |
|---|---|---|---|
| TL1 | With one keeper up, a run whose own clock was a month ahead pruned a fresh copy. | The fix ignored a lone keeper. | It holds the time back again. |
| TL2 | A run whose own clock was behind cost earlier times, and dated its changes too early. | One clock counted as a setback, and dated changes. | A setback takes two clocks. A clock that is behind the last date leaves the dating to the keeper. |
| TL3 | After a setback, 0.2.0's `restore --at` gave old values. | It takes dates for times. | Setbacks are stored only after `upgrade`. |
| TL4 | Clocks were ahead by less than the pause between two runs, and `--at` lacked later writes. | No run saw them go back. | A change that was written well before the backup's end, and is not in it, takes those times off the list. 0.2.0 reads that list too. |

**Tests.** `TestATimeThatWouldLackAChangeIsRefused`, and two in `clock.rs`. TL3 and the dating of TL2 were checked only by hand, on real processes.

**What is left.** Changes that are written or read while most keepers' clocks are wrong get wrong dates, as the manual says.

**A wrong guess.** The first form of TL4's fix took every change for dated. What stands in for an erased revision is not, so one erasure took all times off the list. `TestCommandsInAnyOrderLeaveWhatTheModelHas` caught that.
