# A leader whose clock was days behind refused every UUIDv7 (K141)

**Who found it.** An independent check of the known limits.

**How it showed.** With its clock two days behind, it kept the lead and took no such write.

**Cause.** An id from over a day ahead was refused, however much room was free.

**Fix.** One from up to half a year ahead is taken, in a part of the room that shrinks with the time for which it would hold it.

**Test.** `a_leader_whose_clock_is_days_behind_takes_new_ids`.

**Still open.** No leader gives way for its clock. One that is over half a year behind refuses them, and so does one that has used up that room. `a_leader_whose_clock_is_years_behind_takes_new_ids` is expected to fail.
