# Acceptors, not keepers, notice a dead leader

## The problem

A keeper that cannot hear the leader must not keep unseating it. Raft's pre-vote asks the other
voters, but with three keepers of which two may be down, there may be no keeper left to ask.

## The choice

Standbys probe the acceptors every 50 ms, and each answers with how long it has been since it
heard from a healthy leader. A standby campaigns only when five say 700 ms or more. A keeper cut
off from the leader alone hears five denials; one cut off from everyone hears nothing. Neither
raises its ballot.

"Healthy" is the leader's own word. One that reaches only four acceptors, whose disk has jammed,
or whose recovery is stuck, goes on sending heartbeats that do not count, so a keeper with a better
view can take over. If there is none, it still serves reads.

The silence counts only while the standby's own probes are answered promptly, so that [a starved machine](two-cores.md#a-needless-election) holds no election.

Standbys take turns, 350 ms apart, the one with the longest committed log first.

## What it does not solve

A leader that reaches the acceptors but not the other keepers stays leader. Clients of those other
keepers get `no leader` and must try another endpoint.

**A wrong guess:** that stock clients do that by themselves. etcd's Go client does only for reads
(`isSafeRetryMutableRPC`, in its `retry.go`). A write comes back to the application with the error.
It had no effect, so the application can safely send it again, but it has to do so.
