# A leader whose clock was days behind refused every UUIDv7 (K141)

**Who found it.** An independent check of the known limits.

**How it showed.** With its clock two days behind, it kept the lead and took no such write.

**Cause.** The leader's clock alone said which ids were from ahead, and one from over a day ahead was refused however much room was free.

**Fix.** One from up to half a year ahead is taken, in a part of the room that shrinks with the time for which it would hold it. And the keepers tell each other the time every two seconds (`etcd-api/clocks.rs`), so the middle clock judges. Safety rests on no clock, as before.

**Tests.** `a_leader_whose_clock_is_days_behind_takes_new_ids`, `a_leader_whose_clock_is_years_behind_takes_new_ids` and `TestALeaderWhoseClockIsFarBehindTakesUUIDv7s`.

**Cost.** A small message from each keeper to each member of each shard, every two seconds. The middle clock counts only from `upgrade` on.
