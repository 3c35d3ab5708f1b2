# K136: the log waits after the loss of a site and one more acceptor

**This bug is open.**

**Who found it.** It was the known price of [six votes](../six-votes.md#why-six-are-enough). An independent check of the admitted faults showed it on real processes, and that 0.1.0 served there.

**How it shows.** The other site's standby lags while a put reaches four acceptors. The leader's site and one more acceptor are then lost. One keeper and five acceptors serve nothing until one of the four machines is back,
or the operator runs `declare-lost`. The put was never acknowledged, and nothing is lost.

**Cause.** The neighbour's copy secured the slot locally, so its shares carried that watermark. Two holders, two silent acceptors and two doubted denials make six possible votes. Two shares rebuild nothing.

**The design of a fix.** Stop securing slots locally.

1. `Backups::secured` counts only copies in another zone, so that `end` equals `firm_end`. While that standby lags, five acceptors secure the slot in a second round, as in 0.1.0.
   A secured slot then has a copy outside the site, or three shares after any two losses. Any other slot is free.
2. Recovery keeps both ends and the count of six. 0.2.0 leads beside this release, and stored watermarks may name local slots. No message or format changes.
3. A new term still calls its recovered slots secured, and not firm. Its opening should also wait for a copy in another zone, as long as such a standby is alive. Otherwise the same stall remains for a site that is lost just as a term opens.
4. The race between the standbys (`term/hedge.rs`) then gains nothing inside one site, and can go. The stories in `story/latency.rs` that demand one round beside a failing standby must demand two.

To ask seven votes of a local slot would also end the stall. But its floor is the farthest acceptor's 35 ms, against 40 for the second round, and it would need a third kind of watermark.

**What it would cost.** With the `larkspur` delays, the floor goes from 20 ms to 22, or to 40 while the other site's standby is away. The median at the peak was then 55 ms, against 34.

**Why it is not done.** It changes how a slot is secured. So it must first pass the model with seven acceptors and two liars, and 200,000 seeds. Those have not been run, and the design has not been tried.

**Test.** `the_leaders_site_and_one_more_acceptor_are_lost_while_its_neighbour_is_the_backup` in the simulator, which is expected to fail.
