# A profile-guided build

**Problem.** A write's profile is flat: no function of ours has 3%. Rebuilding single parts gained [2%](the-value-plane.md) and [1.5%](turns-for-gets.md). The compiler reaches all of it at once.

A quiet 32-core VM, folders in memory, the `larkspur` delays, 40,000 writes/s over 100,000 records. The builds ran in turn, and cells list three rounds.

| build | µs a write | on `clients` | on `links` | the generator | p99, ms |
|---|--:|--:|--:|--:|--:|
| `cargo build --release` | 310; 300; 313 | 88; 82; 89 | 59; 55; 60 | 69; 67; 68 | 46; 48; 44 |
| Thin link-time optimization, and one unit for each crate | 286; 292; 293 | 76; 78; 79 | 56; 58; 58 | 64; 65; 64 | 43; 48; 43 |
| **Thin link-time optimization, and a profile** | **271; 264; 267** | 66; 66; 65 | 58; 56; 57 | 58; 56; 57 | 43; 45; 46 |

The profile gains 13%, and a quarter on `clients`. It gains nothing on `links` or on the threads that write files, whose time is the kernel's and the ciphers'.

That profile was of the very load that was timed. `scripts/optimized-build` trains on eight loads, since code that no load reaches is built for size. Zipf overwrites are still one of them. [Its gain](the-second-step-of-growth.md) was no smaller.

## Why it is a script, and not the default

| option | price |
|---|---|
| A profile in the repository | It has 5 MB, and goes stale with each change. It names functions by symbols that depend on the compiler's release and on cargo's flags, so it would often match nothing, in silence. |
| One unit for each crate, by default | That build took 428 s beside 168 s, and every test program would pay it. |
| **A script that trains and builds again** | About five minutes, and one more tool. `./check` tests the plain build, not this one. |

## What went wrong

- rustc 1.95 crashed on a profile that was merged without `-sparse`. That is probably why [the first attempt](the-ordered-thread.md) failed.
- A node writes its counts only if it ends by itself, and `blindlog dev` kills its nodes.
