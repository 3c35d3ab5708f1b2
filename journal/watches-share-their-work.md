# Watches and waiters share their work

**Problem.** One delete of 200,000 keys, of which 10,000 had a watch each, reached 109 of them in 30 s. To find what else grew with a product,
we timed each feature of watches, leases and locks at 100 and at 10,000, beside three members of etcd 3.4.23.

**All figures are rough.** A whole cluster and its client shared one core of a crowded machine, our crates were built at opt-level 1, and each figure is one run.
The same step differed by a factor of two between runs, so only the large gaps mean anything. There were no WAN delays, except where stated.

| ms | etcd | before | after |
|---|--:|--:|--:|
| 100 watches catch up, each on its own key | 48 | 348 | 60 |
| 100 catch up on one prefix, with 20 of 20,000 changes | 109 | 1,490 | 182 |
| 10,000 catch up, each on its own key | 3,481 | 7,115 | 4,716 |
| 10,000 catch up on one prefix | 3,452 | 7,424 | 4,318 |
| 10,000 are told of a delete of 200,000 keys | | over 30,000 | 7,700, of which the delete took 2,800 |
| 10,000 calls queue for one lock | 7,102 for 2,000 | over 44,000; 11,534 for 2,000 | 2,614 |
| They all give up | not comparable | 23,212 | 2,828 |
| An event after the put's answer, at the leader, with the `larkspur` delays | | 4.0 | 3.5 |
| The same at the two standbys | | 15.4 and 13.5 | 4.8 and 3.3 |

These were within three times etcd at 10,000, and were left alone: creating and cancelling watches, a put to each watched key, one put for all watches, granting, renewing and revoking leases,
their time to live and their list, locks with different names, and starting observers. etcd did not finish the handovers of a long queue, nor proclamations to 10,000 observers, in 40 s. We did not find out why.

## What changed

- **Each batch's changes are indexed by key** (`Run`), once, on the tail's thread. A page was a pass over all changes of its revisions, on a connection's thread. It is now a search.
- **Parts of the history are read once** (`History`), and indexed in the same way. A part ends after 4,096 changes and not with a revision, so no reader holds a large delete whole.
  With the index and the parts, the second row fell to 780. Most of the rest was threads that missed the same part together, and it fell to 182 once they waited for the first.
- **A page's end now depends on what others have read.** A stalled call's page is read again and must give the same bytes, so that reading now goes on until it has as many events.
- **A standby heard of a commit 10 ms late.** The commit point waits for the next batch, to save a message. A watched standby now says so once a second, and the leader then announces at once. With no watcher nothing is sent.
  The tail's pause of 5 ms between turns went too. The two were measured only together. What remains is the read that confirms the watcher's rights.
- **Watches that resume together, and a progress request, share one read.** Neither showed a gain above the noise here, where a read takes well under a millisecond. The first saves a round trip for each watch across a WAN, which was not timed.
- **A client's lock waiters share a listing of the queue,** if they look at the same time. One that looks alone does as before, so a handover costs no more.

## Not chosen

- **Walking each key's own versions** would beat the parts for few keys in a long history, but does nothing for a wide range, and would be a second way to catch up.
- **Taking any recent read as a sign of watchers** needs no new message, but writes would then pay where nobody watches.
- **Sharing listings among clients** would let one client's quota or rights hold up another's handover.

## Left

- A progress request has an answer for each watch, where etcd has one for the call: 400 to 700 ms for 10,000, against 4. [Shards need that](watch.md), but a call on one shard would not.
- Small cases were over three times etcd in some runs, at a few milliseconds each: one put for 100 watches, and listing 100 leases. Each takes a confirmed read, on one core.
- Waiters with different client names still each pass over the queue, and so does each handover.
- Watches that catch up at different places in a long history share nothing. The cache is divided among the shards, so with many a large delete does not fit.
- The expiry of many leases was not timed, nor a write's cost with watchers at the peak, now that the tail does not pause.
