# K188: a wide link opens slowly on starved cores

**Who found it.** An independent check of the core, as a lead.

**How it shows.** With `streams_per_link = 32`, ten nodes on three crowded cores took 20 to 40 s to their first writes, and on one core over 45 s. With the default it was 1.3 s on that one core. Nothing is lost.

**Cause.** All 96 handshakes of a link to a keeper must end within the same 3 s, on one thread, and one failure repeats them all.

**Two attempts,** both taken back:

- A link opened with three streams, and grew to the rest eight at a time. Links then opened at once, but kept falling silent as they grew, and the run did not finish in two tries.
  The likely cause is that each stream that joins has the certificates of all the others checked again (`Link::take_notice`). That was not measured.
- A wide link got no second attempt after 750 ms, which triples the work. The runs took 49 and 28 s, against 21 and 40 s without it, and on one core still over 45 s.

Handshakes in waves would need the listener to wait longer for a link's last stream. One of 0.2.0 does not, so far links could then fail to open during an upgrade. That was not built.

**Test.** `a_wide_link_opens_however_slowly_its_handshakes_go` is expected to fail. Its control is a link of three streams.
