# Auditing secrecy from outside

The audit must see all that an acceptor is sent, without a recording switch in the product. An
acceptor's files will not do: they lack what was trimmed, refused or sent twice.

**Chosen: a relay that holds the acceptor's own key**, with the unmodified acceptor behind it under
a second authority. A provider could do exactly that, and the same relay can forge and delay
replies. A recording acceptor built from the public crates was considered and not built: it would
have copied the server, and audited the copy.

One run per mode: 7 machines, 85 dealings, about 4,000 to 6,500 messages, 1.4 MB with `ssms` and
4.1 MB with `shamir`. Both modes together took 27 s on two cores of a busy 32-core VM.

Three obvious checks would have proved nothing:

- *Two shares do not rebuild.* The dealer merely declines. So the audit also does the arithmetic
  itself, and checks that no two shares lie on a line with the seed.
- *Every share bears the acceptor's number.* That is a label. Each is also compared with a fresh
  dealing of the rebuilt entry.
- *A forger does no harm.* The fastest three answers win, so its shares might never be tried. The
  audit holds back all but two honest acceptors until a rebuild has failed.

Leaks are planted in a copy of the real recordings, not in the product.

The audit passed on its first run. What was wrong was found by reading:

- `replace` cleared a provider's former share once the keepers *that answered* had trimmed. A frozen
  leader would wake with its old log and begin to catch the newcomer up. Now all must answer. A
  keeper restored from an old disk did the same, so a new leader now deals nothing again until it has
  applied all that is known to be committed (5163125; a simulator script fails without that). That
  still failed after a cold start, when no acceptor may know that the last slots were committed. Now
  a new leader adopts the highest trim point in the promises, as far as a sealed batch vouches for it.
  A script then showed what that leaves: a trim point that the keepers had applied, and that no
  acceptor had stored before the power failed, is in no promise. So `replace` now also waits until a
  quorum of acceptors has stored it.
- A forger was named in one log line for each slot, and nowhere else. Now it is once a term, and in
  `status`.
- An acceptor's reason for refusing a connection, of up to 1 MiB, was logged whole.

## Several shards

The tap used to swallow layouts and call inward as one keeper. Neither would do for a move, in which
the acceptor must follow the table and hear from each keeper. Now it relays both, and changes only
where the acceptor listens. A run with two shards and four moves (7 machines, 5,600 messages, 55
dealings) passed at once. All four runs together took 18 s on a busy 32-core VM.
