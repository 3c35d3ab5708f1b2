# Which library multiplies the shares

A new leader may have to rebuild 50,000 slots of 8 KB from whichever three acceptors answer, and
has about half a second of one core for it: 10 µs a slot. In steady state the leader deals 330 to
650 MB/s. The library must build with only gcc and cmake, and choose its instructions at run time.

All figures are for one core of a 32-core AMD EPYC VM (AVX-512, GFNI) that was busy with other
work, at commit ce2c2f6. Each table is a single run, and repeats differed by up to half.

## The candidates

`cargo run --release -p dealing --example libraries`, in µs to encode / decode, 3 of 7:

| library | ssms 8 KiB | ssms 1 MiB | shamir 8 KiB | shamir 1 MiB | |
|---|---|---|---|---|---|
| **fec-rs 0.1** | 1.2 / 0.6 | 126 / 85 | 4.4 / 1.0 | 668 / 129 | 2,300 lines, no dependencies |
| rustfs-erasure-codec 7 | 1.0 / 0.7 | 114 / 85 | 3.8 / 0.8 | 638 / 125 | 25,000 lines, rayon, some C |
| reed-solomon-erasure 6 | 0.8 / 0.6 | 120 / 88 | 5.7 / 1.3 | 805 / 158 | compiled with `-march=haswell` |
| reed-solomon-simd 3 | 0.9 / **603** | 135 / 1,835 | 6.0 / 1,566 | 1,058 / 8,091 | |
| ISA-L (erasure-isa-l 0.3) | | | | | its autotools build failed on this Debian |

reed-solomon-simd is made for thousands of shards: its decodes would take 30 s for the 50,000
slots. reed-solomon-erasure fixes its instructions at build time. The other two tie, so we took the
one small enough to review. fec-rs is young and has no vector code for ARM, but we use only three
functions of a standard field, and rustfs-erasure-codec has the same three. Changing is one `use`
line, and `tests/golden.txt` would notice any change in the shares.

We use no library's *coder*. Its matrix would become our disk format, and none does Shamir's scheme
as well. Twenty lines of Lagrange interpolation serve both modes in both directions.

## The whole dealer

`cargo run --release -p dealing --example speed`, in MB of batch per second. Rebuilding includes
checksums and dealing again to check each share.

| mode | batch | deal | share 1 alone | share 7 alone | rebuild from 1-3 | from 5-7 |
|---|---|---|---|---|---|---|
| ssms | 8 KiB | 975 | 2,259 | 1,460 | 1,139 | 1,188 |
| ssms | 1 MiB | 523 | 20,699 | 939 | 794 | 629 |
| shamir | 8 KiB | 790 | 2,648 | 1,488 | 936 | 907 |
| shamir | 1 MiB | 944 | 10,522 | 3,218 | 1,582 | 1,403 |

The 50,000 slots took 0.39, 0.39 and 0.50 s in three runs with `ssms`, and 0.52, 0.70 and 0.49 s
with `shamir` (one run for each allocator below).

## The surprise: the allocator

We expected arithmetic to be the cost. But `ssms` dealt large batches more slowly than small ones,
and than `shamir`. The run took 3.8 million page faults, and 12 of its 32 seconds were the kernel's:
glibc hands the freed shares back to the kernel, and faults them in again for the next batch.

| allocator | ssms, deal 1 MiB | shamir, deal 1 MiB |
|---|---|---|
| glibc | 523 | 944 |
| glibc, `MALLOC_TRIM_THRESHOLD_=4000000000 MALLOC_MMAP_THRESHOLD_=33554432` | 4,539 | 1,292 |
| mimalloc | 2,843 | 1,262 |

Every bulk buffer in a node is exposed to the same effect, so the remedy belongs in the program's
choice of allocator, not in a pool of buffers here.
