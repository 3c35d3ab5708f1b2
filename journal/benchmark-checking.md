# How the benchmark checks every answer

**Problem.** Ten minutes at 120,000 requests a second is 72 million operations. A checker that
searches a recorded history cannot take that, and the values alone would be 400 GB.

**Choice.** Nothing is searched and no value is kept. Only this design was built.

- A value carries the id of its write, and the rest is noise derived from that id, the key and the
  length. Any later run can verify it.
- Revisions already give the order. Each answer becomes a claim such as "this key held write X from
  revision 40 to 57". Stale reads, lost writes, two winners of one compare-and-swap and half a
  transaction all show up as claims that disagree, or as a value that vanished with no delete.
- What is older than every open request is judged and dropped. So memory follows the keys touched
  (about 60 bytes each, by the size of the structures), not the number of operations.

**Evidence.** The tests plant five bugs in a small store, and each is caught. For false alarms: three
etcd 3.4.23 members with TLS took 4,000 requests a second of all seven kinds for 25 s, on keys left by
an earlier run, while one member was killed, one was frozen for 4 s, and then all were killed. 2,623
requests failed, 2,312 of them with an unknown outcome, and no answer was called wrong.

**Limits.**

- It assumes that nobody else writes under its prefix. A write that timed out in a `--load` or an
  earlier run, and lands during this one, is reported as wrong.
- Across runs it can tell that a record is there and intact, but not that it is the newest.
- `version` and `create_revision` are not checked.
