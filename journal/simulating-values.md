# Simulating values

## The problem

[Value separation](value-separation.md) gave every node a second kind of file, with its own truncation, compaction and repair.
The simulator checked votes and answers, and both can be right while a fragment is gone: five of seven acceptors hide the loss,
and its few keys were overwritten before anyone needed an old value.

## What it does now

- **Four seeds in five have values:** all, most or half of their records, in files of 600 to 6,000 bytes. Two in three also write an archive
  that nothing overwrites after the storm.
- **[The oracle](../crates/testing/sim/src/oracle/values.rs) follows each value** from its fragments to its death. It works out the deaths from the rows, not from what the headers say has died.
  No release may drop a live value, keep a dead one, or outrun its commit point. No backfill may leave one out.
- **It reads the disks.** At some commits, a quorum must have fragments of all live values that would outlast a power cut at that instant. A store that opens as whole must have
  every value, those of its history too. After the storm the files must come within their bound, and a redeal must leave no older value alive.
- **New faults:** full disks, lost files, forced passes, and strikes in mid-compaction, in mid-backfill and at a release.
  [One plot](../crates/testing/sim/src/nemesis/marooning.rs) leaves a leader and a few acceptors with values that lose, while the others put their own at the same addresses and trim the headers.
  Liars withhold, forge and discard fragments, and claim false gaps.

## What it found

None of these lost a write or gave a wrong answer. Each has a small test, and a [mutant](../crates/testing/sim/mutants/values.toml).

| what happened | cause | fix |
|---|---|---|
| A store never became whole. | It had rot in a slot that lost, and waited to follow the log past it. A leader that is not whole adds no slots. | 3723adc |
| A sound store started over. | An entry came without its dead values, and a read found the loser's at the same addresses. | 46d9d87 |
| A slow, honest acceptor was named. | Its challenge was closed when the value was released, so its answer never counted. | 3416b0f |
| A sound acceptor reported damage. | A release had been waiting while it truncated. | 4eba63e |
| A file was never deleted. | Its truncated values counted as live. | 6ec9db7 |
| Lost shares were not sent again for 40 s. | The leader took a jump of its own clock for the time that acceptors need. | 2194f45 |
| A standby refused all its reads during an election. | Time without a leader counted against its speed. | 75be151 |
| A slow disk passed for sound. | A slow sync was dropped if the one before had been slower. | 96522f2 |
| A store opened as whole, and lacked a value. | See below. | f580f7c |
| A liar voted, and was never challenged for a value. | It had once claimed an endless gap. The leader let only an answer from beyond the gap replace that, and asks for nothing inside it. | cc78958 |
| A liar that discarded all new fragments was not named in 42 s. | Nine challenges in ten went to the archive, which it had kept. The newest value is now challenged apart, each only once. | 4006e1d |

We misread the fifth at first. We took it for a compaction that was always under way, and let each node meet its bound at a different instant (abca42b).
That was reverted once the real cause was known (e2bd8c6).

## A million seeds

At df487ff we ran seeds 0 to 249,999 in each of four modes. It took 28 minutes on ten 8-core VMs.

    cargo run --release -p sim -- --count 250000 [--liars] [--seating moving]

A seed takes about 60 ms with fixed seating and 170 ms with moves, where it once took 17. **One failed: 52662, with moves.**

A standby was fed a slot without its value, which had died since, and then the slot in which the store's last value died. With no values left it was rightly
whole. But its disk had only the first of those slots, and the mark of its value files joined the two facts: *complete*, up to the *durable* end. After a power cut
it opened as whole in between, and that record could not be read. The mark now speaks only of the state at its own slot.
With that fix alone the seed takes the same course up to the restart, and passes.

We then ran 300,000 more, after that fix and other work on the keeper, and three failed, all with liars. Seeds 54547 and 62560 are the last two rows above.
**Seed 35032 lost a committed slot, by the fault of the simulated operator.** Its quorums had a budget of one. One acceptor lied, and the operator declared another lost:
the false word that [`declare-lost`](../docs/operations/recovery.md#declare-lost) warns of. It is meant never to give that, and now declares liars first (eab7321).
Each of the three passes on the code that failed, with its fix added.

With all those fixes, 440,000 seeds ran clean: 300,000 with liars, 60,000 with liars and moves, and 80,000 with neither. The full million has not been repeated.

## The mutants

All 206 ran at df487ff, with 5,000 seeds each. Four were not caught. Each now has a test that fails without its safeguard (93ea930).

| mutant | why it survived |
|---|---|
| `gap-outlives-a-crash` | It takes a crash between two writes of an acceptor that skips ahead over slots that lost. Seed 12301 finds that. A test now cuts the power at each write of such a skip. |
| `compact-before-the-mark` | Its script passed without it; we did not find out why. The new test drives a store directly. |
| `trim-ahead-of-the-collector` | It had been excused, as needing a store larger than any test's. 96 MB of headers are enough, and take a second. The excuse is gone from the tool too. |
| `keep-the-old-tail` | A script about something else had caught it by chance. Its stated rule was out of date too: an opening cuts an acceptor's tail by itself. It is keepers that need the empty slot. |

## What is left

- Files are a few kilobytes, so steps that are fixed in megabytes are never cut short. The collector's is now tested in `store`.
- Nearly half of the mutants for values are caught only by a script or a crate's own test. Where a script catches one by chance, the next change may set it free, as happened above.
- The rate of failures, four in 1.7 million seeds, suggests that another million would find more.
- Real syncs are [tested apart](power-loss.md#with-values).

## How often the rare paths are reached

The counts are from [a million seeds](simulating-values.md#a-million-seeds) at df487ff, a quarter each with liars, moves, both and neither.
One failed, and so did three in a later run. After their fixes, 440,000 ran clean. [A later million](checking-the-request-path.md#the-long-runs) had seven failures, all since fixed. Before values, [two million](two-million-seeds.md) ran clean at d2a2178.
All of those are from before the fixes for the bugs found at 0acf3d4. [Fewer seeds](seeds-after-the-fixes.md) have run since.

| path | seeds | times |
|---|--:|--:|
| a keeper became leader | 100% | 7,412,854 |
| a later leader proposed a slot in flight again | 89% | 3,649,903 |
| a keeper started over behind the trim point | 80% | 3,904,933 |
| an acceptor was admitted after losing data | 66% | 4,282,210 |
| an acceptor jumped to a trim point past its end | 62% | 15,896,526 |
| an acceptor was backfilled with fragments | 56% | 11,634,462 |
| a share number changed hands | 46% | 4,239,639 |
| power failed in the middle of a write | 44% | 6,250,395 |
| the storm ended with acceptors left down | 42% | 450,742 |
| a keeper started over after damage | 30% | 777,955 |
| an acceptor replaced a dealing that had lost | 28% | 731,995 |
| a forged share was named | 26% | 709,298 |
| a failed sync stopped a node | 25% | 900,919 |
| every value was dealt afresh | 22% | 224,676 |
| a fault struck at a release | 15% | 249,839 |
| damaged shares were repaired | 11% | 190,746 |
| a fault struck at a backfill | 10% | 186,989 |
| a keeper found values missing or damaged | 10% | 154,253 |
| a fault struck at a compaction | 9% | 241,852 |
| an acceptor was admitted with damage still to repair | 6% | 68,658 |
| a keeper dropped the values that it had kept, for lack of space | 2% | 22,444 |
| a leader committed a slot after its successor had recovered | 0.084% | 890 |
| a leader slowed writes for a node that could not gain | 0.024% | 241 |
| an acceptor lost both copies of its hard state | 0.016% | 172 |
| a stuck recovery was given up | 0.014% | 141 |

