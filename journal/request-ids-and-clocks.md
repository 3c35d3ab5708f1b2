# Request ids and wrong clocks

**The problem.** A forgotten UUIDv7 is known by its time. The ledger kept the latest time among the ids that it had forgotten, the horizon, and refused any id that was no later.
One client with a fast clock would then have shut out all others, so an id within five minutes of the leader's clock always passed. That made safety depend on a clock.

A still earlier version gave no time to ids from far ahead. Seed 2973, and 1289 with liars, set the leader's clock back and had a write applied twice.

## Seed 10, traced

The simulator keeps ids for 12 s, and took those within 6 s of the leader's clock for new. At d5ae0616, `--seed 10 --seating moving --ids`:

| true time, s | what happened to write 257 | leader's clock | horizon |
|--:|---|--:|--:|
| 25.69 | Its id is made. | | |
| 31.44 | It is applied. | 11.98 | none |
| 46.89 | It has been forgotten, but looks 1.7 s old, and is applied again. | 27.42 | 34.38 |

The leader's wall clock had been set back by 19.5 s. With only the exception removed, the same run refuses that try as too old, and passes.
We had loosened the oracle for this. It is strict again. Seed 10 takes another course in later builds, and passes there even without the fix, so the tests in `records` hold the rule.

## Designs

All of these refuse every forgotten id, so all are safe. They differ in who else is refused. Only the last was built.

| design | a client 1 h ahead | a leader 1 h behind | a leader and a client both a year ahead for 20 minutes |
|---|---|---|---|
| One horizon | Shuts out all, for as long as it writes | No effect | Shuts out all for a year |
| A horizon for each name | Shuts out all who share its name | No effect | Shuts out that name for a year |
| Refuse ids over five minutes ahead of the leader | Cannot write | Nobody can write | Shuts out all for a year |
| Remember spans of forgotten times, not one horizon | Shuts out all after an hour, when the true time reaches its span | No effect | Refusals for some 20 minutes, a year later |
| Keep an id until the leader's clock has passed it | Its ids take more room | All ids take more room | Shuts out all for a year |
| **The last two together** | Its ids take more room | All ids take more room | Refusals for some 20 minutes, a year later |

The last column is one wrong clock if a client runs on a keeper's machine, or if both follow one bad time server.

- **Safety is one rule:** a UUIDv7 whose time lies in a forgotten span is refused. Spans only grow and merge, and the rule reads no clock.
- **A page with an id that the leader's clock has not passed by five minutes goes round again,** as a new page at the end. An id whose time is far from its page's starts another page, so it holds no other ids back.
  Entries did not grow. A page grew by 7 bytes, and the ledger's row by 43.
- **There are four spans.** A fifth closes the gap whose width, less the length of the span after it, is least. Keeping the widest gaps would keep old holidays for ever.
- **The room is bounded.** An id more than a day ahead is refused. A day covers a wrong time zone. It counts from the leader's clock or the latest forgotten time, whichever is later, so a busy leader whose clock falls back by years goes on for a day.
  Ids from more than 11 minutes ahead are taken only while half the room is free. We missed that at first: by arithmetic, a client a day ahead at 1,100 writes a second would have filled all of it.
- **Which ids have a time.** Only those from 2020 on had one, so a client whose clock was never set could still write twice. An independent check found that, and the lower bound is gone.
  Bare hex digits no longer have one: one in 7,800 random strings of 32 would have been refused as a UUIDv7 from ahead.

## What is left

A UUIDv7 without hyphens, or dated after 2100, counts as opaque, and is applied again after 11 minutes. Without the bound at 2100, one in 64 random strings that only have a UUID's hyphens would be refused. With it, one in 7,800 is.
The rest costs only availability.

- Under a leader that is over 11 minutes behind, every UUIDv7 is one from ahead. At 40,000 writes a second, half the room is gone after 20 minutes, and at 1,000 after 13 hours, if the error is that large. No leader is replaced for its clock.
- After a leader and a client were both ahead, the true time one day reaches the span that they left. With bounded memory nothing tells a new id from a forgotten one there. The refusals can last twice as long as the clocks were wrong.
  If three wider gaps, from idle times or stray ids, are still open, the jump's gap is closed at once, and they last for the whole error.

## Checks

- `records/tests/records/ids.rs` has a test for each rule, and a seeded one in which all clocks jump. Eleven mutants were each seen caught.
- 4,000 seeds with `--ids` passed under the strict oracle, from 1,000 on: half with `--seating moving`, and a quarter with liars. The simulator's clients have right clocks.
- The cost in CPU was not measured again.
