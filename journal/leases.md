# Leases

## The problem

Nothing that needs a lease could start: no lock, no election, and no kube-apiserver. A lease must never end early, through failovers and wrong clocks, and the main job must not pay for it.

## Whose time

These were weighed by counterexample. Only the last was built.

| option | why not |
|---|---|
| An end by the wall clock, in the log | A leader whose clock is ahead ends every lease early, and an outage ends them all. |
| etcd's: deadlines in the leader's memory, and a whole TTL after each election | A lease of a day never ends if leaders change twice a day, as they do when shards are balanced. Renewals need a confirmation of their own, and etcd has had bugs where a deposed leader revoked or renewed. |
| **A clock in the log that counts the time that leaders have served** | Chosen. A renewal is a command and an expiry is a write, so a deposed leader can commit neither. |

The price is that a renewal takes a commit, and that an idle cluster writes a slot each second while it has any lease. Renewals that arrive on one call during a commit share the next.
A record without a lease is stored as before: the id goes at the end of a row's head, and only if there is one. A batch pays one lookup.

Three details keep "never early" true:

- A keeper reads its clock and then takes in requests. If it stalls between the two, a renewal is dated too early. So a gap between runs counts as 300 ms at most, and each TTL gets that much more.
- A keeper that leads again starts from the logged reading. In memory it may have counted time in which nothing committed.
- A lease takes no more keys than one slot can delete. Otherwise its expiry would be undone as too large, for ever, and hold up all others.

## Shards

A grant names no key, so it cannot be routed. Under `dev`, `etcdctl lock a` and `etcdctl lock b` land in different shards.

| option | why not |
|---|---|
| Leases only for keys of shard 0 | A lock on one patient would be refused, and under `dev` most locks. |
| Grant and renew in every shard, each with its own expiry | One shard without a quorum fails every renewal. A late renewal can save the lease in one shard and not in another. |
| **A home in shard 0, and copies that ask it** | Chosen. A copy whose time is up takes no more keys, and its leader asks the home. Every failure then makes keys late, and repairs itself. |

The first put in another shard asked the home twice, before and after the copy was made, since a revoke may pass between. That was not enough: see [ending leases](ending-leases.md).

## Rights

etcd checks the rights to all of a lease's keys on each call. That is a scan for each renewal, over several shards. Here the name that was granted a lease owns it.
Its name is stored, because the hash that queues use is not stable across builds.

## Import and restore

Dropping leases turns a dead holder's lock into one for good. Dropping their keys loses records that had a month to live. So both carry the lease, with its whole TTL,
since a holder may have renewed it just after it was read.

## Locks on the server

Go builds locks from transactions, but jetcd, Rust's client and the JSON gateway call etcd's Lock and Election services. Ours makes the same keys, as ordinary requests of the caller.
When a waiting call is cancelled, etcd deletes its key, even if a second call with that lease has taken the lock since. Here each call puts the key again, and the delete is guarded by that put's revision.

## What the checks found

- Random requests with leases got etcd 3.4.23's answers and events at the first run. Against 3.7.5, 24 of 1,500 differed, in two ways: it leaves the lease out of a `keys_only` range, and it
  names the first fault of a transaction where 3.4 names a put's first. With `-etcd-3.7` allowing for those, 7,500 agreed.
- Kubernetes 1.37's storage tests run unchanged, with a stand-in for etcd's `embed` package (`verify/kubernetes`). All 70 passed on one shard. On four, 69 did: `TestCompact`
  allows a first write 100 ms, and missed that on a crowded machine. It passed in a second run, which was stopped after 64. kube-apiserver 1.34 served through each keeper's death, on one shard and on four.
- What leases cost the main job was not measured: runs on a crowded machine differed more among themselves than the builds could.
- Two rounds of the campaign with `-leases`, 35 faults in all, ended no lease early.
- The seeded test did not notice when the 300 ms were removed, since its long gaps made every lease late. A directed test now does.
