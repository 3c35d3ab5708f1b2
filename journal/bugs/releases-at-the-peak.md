# Acceptors heard of deaths too slowly for the peak (K31)

**How it showed.** [By reading](../checking-values.md), and then in a test of the `Releaser` alone. No cluster was run at that size.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** An acceptor is to be told of every live value 16 times while as many die. So 40,000 deaths a second take 640,000 addresses a second, however many records there are.
The leader sent one statement and waited for a round to come back, which takes up to two heartbeats, or 100 ms. A statement is 256 blocks. That is 65,536 addresses when they are full,
but blocks shrink to a quarter as their values die. The dead that an acceptor has not heard of are those of one lap:

| at the peak, with 250 million values | addresses a second | a lap | unheard, as a part of the live |
|---|--:|--:|--:|
| Budgeted | 640,000 | 391 s | 6% |
| Before, full blocks | 655,000 | 381 s | 6% |
| Before, the smallest blocks | 164,000 | 1,526 s | 24% |
| Before, those and an `election_timeout` of 5 s | 23,000 | 3 hours | 174% |
| Now, the smallest blocks, either timeout | 655,000 | 391 s | 6% |

**Fix.** The leader sends as many statements at once as the heartbeat has 12.5 ms: four by default, and at most the 64 that an acceptor queues. That is enough up to an `election_timeout` of 11 s.
Beyond that, the peak still leaves more unheard.

**Test.** `gc::live::tests::an_acceptor_hears_of_deaths_as_fast_as_the_peak_makes_them` turns over two million values in small blocks. It counted 5 laps before, and has its 16 now.

**Cost.** None while few values die. A new leader's first lap, and the laps while a disk is low, go up to four times as fast: about 2.6 MB a second to each acceptor.
