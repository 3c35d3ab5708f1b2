# The tools, once values stay where they are

[Value separation](value-separation.md) moved most bytes out of the log. `recover`, `inspect`, the audit and `status` all knew only the log.

## `recover`

**Headers first, then the values that live.** Rebuilding each slot with its values would write dead ones, and would still miss
all that are older than the trim point. So committed slots are replayed without values. The new store then finds what it lacks as any
keeper does, and is supplied from the folders, in the order of addresses. Memory holds 8 MiB of values and up to four million keys.
A slot that no signature shows to be committed is taken whole or not at all, as a leader would. At the end the folder is opened again, and must be whole.

With 60,000 records of 8 KB, and all nodes killed under 3,000 overwrites/s, three folders took 7 s and 114 MiB on a busy machine. Every record
then verified. Nothing larger has been tried. Beyond four million values, each further four million cost another read of the headers.

**Every value gets a new key.** Keeping the keys would not have shown one provider a record. But the new acceptors would be sent the very
bytes that the old ones had, perhaps at other providers, and whoever had read an old header could open them. `recover` is also
the cure for a leaked key. Running a `redeal` afterwards would be too late, and writing each row anew would copy the store twice. A key has a fixed
length, so it is changed in place in the header: XOR with an HMAC of the address, under a secret that is then forgotten. That is its own inverse, so the
old key, which opens the fragments, needs no table.

**A few lost values must not cost the rest.** With three folders, one flipped bit loses a value. Before, it cut the log at that slot,
and everything older than the trim point's batch with it. The options:

| | |
|---|---|
| Refuse | Loses 2 TB for the sake of one record. |
| Keep the row, and fail reads of it | Best for clients, but a keeper that lacks a value is not whole, and every rule about leading, backfill and trimming would need an exception. |
| Put an empty value or a marker | A wrong answer that looks like a record. |
| Delete the record | Also looks like an answer, but an ordinary one, in a revision of its own. |

We delete, only with `--delete-lost-records`, and list the keys in a file either way. The deletes are ordinary commands, run by an `Executor`, and
history is then compacted so that the values die. If only history is lost, it does that without asking. The price of the refusal is a second run.

**Reading a liar's value files** showed three faults in code that had been written for honest disks, all found by reading. A file of frames with valid headers and bad
payloads took quadratic time. A table could list one frame any number of times. And a folder that claimed an honest folder's number hid that
folder's fragment, since only the first of each number was tried.

## `inspect`

A frame's header is checksummed with the file's owner and serial number, which a spare file no longer shows. So `inspect` goes by the payload's own checksum, and
accepts a table only if it lists exactly the frames found. A fragment carries no share number. To notice another acceptor's file, it tries the header's checksum with each number.

## The audit

Recordings are now split into shares and fragments, and the values' keys are among the secrets searched for. One new check gives a provider
every key, and asks whether its fragments would then do. The run that moves numbers between providers now first trims all headers, and must still be refused until `redeal`.

The check of releases takes the provider's side. It works out deaths from the messages alone, including what a repair or a backfill leaves out.
Its first version never saw such an omission: the slots were still in the leader's memory, with all their values.

Writing down what ends a batch early found two cases that the design had not named: the end of a pass over headers, and two liars that claim to be full while a third
acceptor is down. Both are in the threat model, and neither is closed.

## `status`

Progress went by slots. An acceptor in backfill counts as being at the start of its gap, so it showed 0% until nearly the end, and a keeper that was fetching values showed 100%.
Live values are spread over old slots very unevenly, so both now go by the number of values. The first estimate said "1s left" for seven seconds, because the first 32 MiB
are not paced, so that period is left out. An acceptor with a gap also called itself `voting`, if it had been admitted before.
