# A shorter check that hides less

`./check` took 2,958 s in CI. A skipped test passed, and so did an expected failure that failed in its setup.

## Where the time went

These were measured on a crowded 32-core VM, so the CPU times say more than the others.

| step | CPU, minutes | why it left cores idle |
|---|--:|---|
| Building the program | 28 | Its crates form a chain. |
| Building the Rust tests | 75 | Every test waited for it. |
| The Rust tests | 75 | One program runs at a time. Over half of the time is the model, the simulator and the fuzz targets. |
| The Go tests that share cores | 130 | They mostly wait. Twelve scenarios ran at once, in the order of their files, and some alone. |

## What changed

- Each Go test runs in a process of its own, twelve at once on 32 cores, with two subtests each and the longest first. `verify/isolated` already did that for tests with cores of their own.
- The Rust tests are built, and the searches run, beside those at the lowest priority. Rust tests with real clocks or processes still get a quiet machine.
- Tests draw from 44 blocks of ports, not 16.
- A skip fails in CI. The few tests that run only on request are named in `list/shared.toml`.
- An expected failure names its message. A row that names no test fails.
- A failed check ends with each failed test's last lines.

## Not chosen

- **Sixteen tests at once, with all their subtests.** That ran 36 clusters on one disk, and the longest tests took four times as long.
- **Fewer cores for isolated tests.** Their cores are part of their workloads. They need 20,000 core-seconds, so that stage cannot take under eleven minutes.
- **`cargo test --exclude`, to set the searches apart.** Each selection of crates builds the dependencies with other features. A runner that picks by crate shares one build.

## Tests that fail now and then

K178's cause, [K140](bugs/calls-at-a-new-keeper.md), is fixed. The others of K173 to K184 were [repeated later](repeated-runs.md).
Two tests of `recover` need their last put to be the last slot, and failed when another followed it. By reading, that was [the mark of a keeper's start](bugs/a-crash-without-a-mark.md), so they now call each keeper first.
