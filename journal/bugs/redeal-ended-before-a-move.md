# `redeal` gave its all-clear while an acceptor was still leaving (VA1)

**Found by** an independent check of stored values.

**How it showed.** An acceptor was replaced during a pass, and the new machine was late. `redeal` joined that pass and succeeded. The new machine was then sent 1,430 of 2,000 fragments that the old one had.

**Cause.** Only the request for a new pass waited for moves. The membership notes a departure only once its move has ended.

**Fix.** The wait for a pass also waits for all moves, and so sees the departure, and asks for another pass.

**Tests.** `a_move_that_outlasts_the_pass_takes_another`.

**Cost.** `redeal` waits for as long as a replacement is away, and says so.
