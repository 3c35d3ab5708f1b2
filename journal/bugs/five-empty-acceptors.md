# CS5: beside five empty acceptors, a keeper guessed

**How it showed.** A standby was down for 3 s. All ten nodes were killed, five acceptors were wiped, and those started first with that standby. It served from its old log, without some
380 acknowledged writes. With all seven wiped, the last writes were dropped in one run of five. That is beyond the budget, but there the promise is to stop (L11).

**Who found it.** A tester of the core.

**Cause.** An empty disk counted as wiped only if another acceptor's watermarks said that it had held shares. With none but empty ones in reach, nobody said so.

**Fix.** A keeper that knows of a committed slot knows that five acceptors held it. So at most two empty ones are innocent, and `Leader::wiped` counts the rest. Slots that were salvaged from
another cluster do not count as committed here, and an incoming acceptor does not count as empty.

**Tests.** `TestFiveWipedAcceptorsStopAKeeperThatIsBehind` fails without the fix. The script is `beyond_the_budget_five_wiped`, and the mutant `wiped-only-if-named`. The tester's two cases now stop, in both modes.

**In a salvaged cluster** a tester of this fix still got a guess: a keeper was put back from the folder that `recover` had made, beside five empty acceptors. Its note in `begun/` stood for slot 0, which is a salvaged one.
Now the note is written only after the cluster's own first commit, and stands for that slot. `TestASalvagedLogIsNotBegunTwice` fails without that.

**Cost.** A cluster that has lost all seven acceptors' disks used to refill them from its keepers after a restart, by that same guess. Now it stops, as it already did with five or six lost.
Unless its leader has stayed up, it serves again only if enough of those disks are restored: no command yet makes a cluster out of a keeper's folder.
