# A status that goes by what clients are told

`status` said "The cluster is serving, and it can take 2 more failures" while clients got `too many
requests` or `database space exceeded`. It counted a leader and five voters, and knew nothing else.

A list of known causes would always miss the next one. So the symptom decides: each keeper remembers
for 3 s that it refused a write, or kept one waiting for half its time, and the gRPC layer reports
the ones that it turns away itself. The monitors of disk and link then only supply a name. Lack of
space is the exception. The state machine rejects those writes in replies that a keeper cannot
read, so the leader announces it.

- A failover costs a few writes their answers. Those are forgotten half a second after the next
  success, or every keeper would fail `/ready` for 3 s after each one.
- A keeper's thread publishes its status. If that thread blocked, its last status stood for ever. It
  now expires after three election timeouts.
- We first named the cause by the leader's pings alone, and called a capped link "slow acceptors":
  its queue was on the way to the standby, and the pings were prompt.

Under overload every keeper now fails `/ready`. That is true, but a load balancer must be set to keep
sending when none is ready.
