# Two builds had the same versions, and other formats

**How it showed.** A cluster that 63a790c had written was started by a later build. Every acceptor logged that both copies of its hard state were lost, and erased its shares.
Going back to 63a790c did the same, and with the keepers' disks lost too, the cluster then served as an empty one. A mix of the two builds was not refused, and failed requests. No release was affected.

**Who found it.** A reading of the merged fixes found the first, and a tester of the first fix the rest.

**Cause.** The versions were to be raised once for the whole round. After that, three fixes changed what is stored (OP5, OP11 and [PV6](a-second-life.md)), and several the messages. Bytes that did not decode counted as damage.

**A first fix** read both forms. It could not help the earlier build, and PV6 undid it.

**Fix.** The versions are raised a second time: the stamp is v6, and the peer protocol 9. And a hard state whose checksum holds is never damage: if it does not decode, the acceptor does not start and changes nothing.

**Tests.** `a_folder_of_an_earlier_format_is_refused_even_if_it_has_lost_its_stamp`, and `an_intact_hard_state_that_does_not_decode_is_refused_and_not_taken_for_damaged`.

**Cost.** Folders that 63a790c wrote are refused, and nothing converts them.

## A hard state that decodes, and makes no sense

A reader of that fix saw that one case was left: a hard state whose checksum holds and which decodes, but which fails `is_well_formed`. It still counted as damage, so the acceptor would have erased its shares.
Another build's bytes can decode by chance. It is now refused in the same way, at no cost. The test is `an_intact_hard_state_that_makes_no_sense_is_refused_and_not_taken_for_damaged`, and the mutant `nonsense-is-damage`.

## A third time

[The last fix for SL2](../stranded-slot.md) added a field to the hard state and to a promise, and other fixes changed messages between keepers. So the stamp is v7, the hard state's version 4, and the protocol 10.
Folders that 8c47cc8 wrote are refused and left unchanged, and nothing converts them.

## A fourth time

The fixes of L11, PV6 and L9 changed the hard state and the messages again. Two testers then mixed builds from before and after them: the hello passed, links broke on `malformed message`, and `status` blamed a slow link.
So the stamp is v8 and the protocol 11. The hard state's own version stays 4, since the stamp is checked first.
