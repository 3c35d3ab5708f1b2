# Two million seeds with liars

## The problem

Liars and changes of membership had each met some tens of thousands of seeds. What happens once in a few
hundred thousand needs more, so we ran these on 8-core VMs, in ranges, until both were clean:

    cargo run --release -p sim -- --liars --count 1000000
    cargo run --release -p sim -- --liars --seating moving --count 1000000

## What they found

Seven seeds failed, for five reasons. None lost a write or gave a wrong answer.

| seeds | what happened | at fault |
|---|---|---|
| 783038, moving | One acceptor had forged its promise and another was declared lost, with room in the budget for one. Recovery forgot both, and waited for ever. | The product. The proof now outweighs the word (2964830). |
| 383314, moving | One poll committed, stepped down and campaigned. The commit was booked to the new ballot. | The oracle |
| 338484, 718229, moving | An honest acceptor was named for lacking shares. It had been rolled back 12 and 5 times, so it did lack them. | The oracle. It still requires four rollbacks to be forgiven. |
| 139647, 779601, moving | Every keeper was lost, and the fresh one's file listed no running acceptor that had ever held the shard. | The story. The operator now fetches the current file, in that case alone. |
| 48087 | Rot cost a keeper the only copy of a slot when it restarted, with two acceptors down. The loss was dated to the rot, so the operator never came. | The oracle. With that byte left sound, the seed passes with no operator. |

A change to the code changes a seed's course, so a seed that passes afterwards proves nothing by itself. We replayed each on the code that
had failed, with only its fix added. An independent check accepted the four changes to the simulator.

Both millions then ran clean at 6a5487c, and again at d2a2178.

## What else the last runs found

- **A standby deposed a sound leader.** It had passed a link test and stopped hearing the leader, and took that silence for proof of a
  slow link, though the slow link was its own. That failed one test in about a hundred runs. A script now shows it every time, and silence no
  longer counts (d2a2178). The [times for a capped leader](faults-on-machines.md) were measured before this, and may be worse now.
- **The campaign missed a step,** because it read a standby's log before the leader's, and waited for a move that had ended. After that fix
  it ran 1,100 faults at the steps of moves, under 5.9 million requests, and no round of 77 failed.
- **The test of M3 took a former holder's own writing for new shares.** The acceptor sealed its last segment as it started, before any keeper had
  connected. The test now measures it after that, and an independent check found it as strict. It sees only shares that are stored.
- **All 145 mutants were run again.** One no longer compiled. Two had outlived their scripts, as other changes had made the
  scripts easier, and are caught again by stricter ones. **`idle-disk-looks-well` is caught by nothing.** It may have become needless when
  the ratios between disks were widened; we did not find out. ([It had not](loosened-tests.md#a-second-review), and is caught again.)
