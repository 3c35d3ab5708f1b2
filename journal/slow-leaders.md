# Replacing a slow leader

An independent check capped the leader's disk at 5 MiB/s, or blocked its `pread`, and 91% to all of the
writes were refused for as long as that lasted. A leader that was low on space refused every put beside
two empty standbys. Both kept leading: acceptors heard their heartbeats, and nothing else was asked of them.

## The difficulty is the opposite case

Noticing that a leader is slow is easy. But an overloaded leader is slow too, and so is one whose
acceptors are. Its standbys then look fine, because they have less to do. A rule that goes by the
leader's latency alone passes the lead round for as long as the overload lasts, and each change costs
the writes in flight. So every rule compares **the same work on two machines**.

- **Disk.** All keepers write, apply and scrub the same log, so those jobs' delays can be compared.
  Only a leader executes, so those jobs count only when one has hung for 1.4 s.
- **Space.** Equal disks cross the reserve moments apart. The standby needs a margin beyond it.
- **Link.** Nothing comparable exists: a standby sends acceptors next to nothing, and a link capped at
  50 Mbit/s answers pings as fast as any. So the standby is tested, with padded pings, at about twice
  what the leader gets through.

| for links, we considered | why not |
|---|---|
| Compare round trips | A saturated leader's are long on any link, so every overload would move the lead. |
| Try the next keeper, and remember whether that helped | Each overload costs a change or two. Kept only as a last guard, for trouble that comes along with leading. |
| Time one large probe | On an idle connection that mostly measures TCP's slow start. |

The leader decides, since it has both sets of figures and can transfer leadership, which loses only
the writes in flight. A leader whose own thread is stuck sends no heartbeats, and was always replaced.

## Results

From the fault until a new leader had saved a write, at 12 MB/s beside the recorded load, on a busy
32-core machine. The first standby has the same fault, except for space, so only one keeper will do.

    cd verify && go test ./scenarios -v -run 'TestSlow|LowOnSpace|TestEqual' -args -timed

| the leader has | 391c1fb | now |
|---|---|---|
| a disk capped at 5 MiB/s, or blocked reads | not in 90 s | |
| blocked syncs, or a link that stalls on half its reads | 19 and 30 s | |
| a link capped at 50 Mbit/s, or with 200 ms added | not in 90 s | |
| any of these six, in three runs of each | | 1.5 to 2.4 s |
| too little space | not in 90 s | 1.1 to 1.4 s |

With four clusters on two cores that were busy already, the six took 2.2 to 6.6 s.

With the kernel's own shaping (`tc`, HTB at 50 Mbit/s, a queue of 1.4 s) it took 2.6 s at both 2,000 and
8,000 requests a second. A second of that is the `TakeOver` waiting in the queue.

## What we got wrong

The first version passed every story in the simulator. Real processes then found these faults. The first three
have stories now.

- **One large write.** A share of 10 MB takes 5 s over a link of 2 MB/s, and nothing is acknowledged
  meanwhile. The leader put its own rate at nearly nothing, an equal standby passed the test, and each
  transfer threw the half-sent share away, for ever. The estimate now errs high, and counts catching up too.
- **An idle disk looks well.** With all three disks capped, the lead moved twice in 12 s. One standby is
  sent only what has committed, and nothing was committing. Now all get the entries once syncs are slow,
  and a long job counts against a disk for four times its length.
- **Deep queues.** With all three links capped behind that 1.4 s queue, a lost packet silenced the leader
  for longer than an election timeout: two elections in 15 s. A congested leader now gets four of its round
  trips, unless the standby has passed a test. The price: if it really dies then, failover takes up to 6 s.
- **Tests when no link was at fault.** Any slow commit used to call one, and their padding added to an overload
  of the disks. Now only slow pings do, or an entry that is slow to reach a standby.
- **Dips.** With all links capped and the whole cluster starved on two cores, the leader's rate dipped, and a
  test 11 s in was passed. Every test after the first now lasts twice as long.
- **A saturated disk is not a hung one.** With all three disks capped and four clusters on two cores, the lead moved in 10 runs of 36.
  In all seven that logged their figures, the leader had a job out for 1.4 to 2.4 s, and a standby's took 260 to 380 ms: the leader also reads. A standby must now be 16 times as quick as
  a hung job and 8 times as quick as slow ones, not 4, and is remembered as slow for twice as long. The lead then stayed in 24 runs of 24. That is a wider margin, and no proof.
  On separate machines a capped disk is still replaced in 1.9 s. To repeat it, run four of these at once:

      cd verify && taskset -c 0,1 go test ./scenarios -count 3 -run "TestEqual/keepers'_disks"

## What is left

[Lossy links](lossy-links.md) came later, and have their own list.

- A leader that still writes 32 MiB/s to its disk, or 8 MiB/s to each acceptor, is taken to be
  overloaded, however much faster a standby would be. The same goes for a link that adds under 100 ms.
- Slow reads that only the executor meets, and that never hold one run up for 1.4 s, move nothing.
- One command that takes the executor over 1.4 s on any machine moves the lead once each time it is sent. *Since then a request has [a budget of work](bugs/one-request-stops-all-keepers.md).*
- A capped link on an idle standby cannot be seen. It may win an election, and then gives way.
- A liar that pretends to catch up raises the leader's apparent rate, and so can spare a slow link its test.
