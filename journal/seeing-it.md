# Showing operators and auditors what goes on

Operators need metrics and a page that cost nothing at the peak and cannot hurt a node. An auditor
needs to see an acceptor's disk as its provider could.

## Count little, and read the rest when asked

Only events are counted as they happen: requests, writes and syncs, elections, cleaned bytes. Every
gauge is made at the scrape, from the status that a node already publishes. So the protocol core
gained no metrics code, and a shard that moves away takes its gauges with it.

A request is counted with the `prometheus` crate, by two lookups of its labels. On a busy 32-core VM,
in three runs, that took 240 to 370 ns on one thread, and 2.7 to 3.8 µs with eight threads doing
nothing else on the same series. At 60,000 requests a second those are 0.02 and 0.2 of a core, and
the truth lies between. Keeping handles for each thread would close the gap; it was not built.

A keeper cannot tell from its own state how many failures a shard can take, so it takes the same
census as `status`, with its own certificate, at most once a second. That moved code which reads
acceptors' words from a command into the keeper, where an overflow aborts the process. Its sums
saturate, and a test feeds it lies. `/ready` takes no census: one frozen acceptor makes a census last
a second, which is how long many probes wait.

The page draws from running totals, which it subtracts itself. Keepers store no history, and the
price is that the charts start empty.

## What looking found

- **Standbys said that they were ready with three acceptors down.** The leader keeps its term then,
  to serve reads, and a standby knew only that there was a leader. The first test of `/ready` showed
  it. The leader's beacon now says when it lacks votes.
- **The leader said `low on space` with three acceptors down,** as did etcd's alarm. "Five votes
  cannot be had without a low disk" is also true when they cannot be had at all. No test had looked;
  a screenshot showed it. It would have paged someone about the wrong thing in every outage.
- `Waiting for 1 of acceptor-3, ...` did not say that anything had stopped, and keepers' reasons gave
  share numbers where operators know names.

The page was also looked at with 80 real processes and 48 shards on one overloaded VM. A census was
41 kB for the page. On that machine nodes often missed its one second, and were shown as down; at
worst `status` found no shard serving. The limit has not been tried on 80 separate machines.

## `inspect` carves, and does not open the log

Opening the folder as the acceptor does would have been a few lines, but shows only what the acceptor
still wants. A provider also sees trimmed shares, spare files and the old tail of a recycled one. So
`inspect` searches every file for entries whose payload checksum holds, whichever file they were
written for, and puts all other bytes under a heading too. It prints sample labels through the stored
types' own serializer, so a new field cannot be left out.

Its first run was a surprise: at 650 writes a second, 42% of an acceptor's bytes were zeros. Each
sync starts on a fresh block, and at that load a sync held little more than one share.

Beside an acceptor that was cleaning three shards, twelve runs left at most 0.15% of the bytes as
scraps, and raised no false alarm. Ten of them missed a file or two that was renamed under them, and
said so: for an exact count, inspect a stopped node or a snapshot.
