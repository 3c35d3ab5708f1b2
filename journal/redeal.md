# Dealing everything afresh, on request

## The problem

A share number that leaves a provider counts there until nothing that lives was dealt before. That used
to follow from cleaning, sooner or later or never. Now large values stay where they are, so it must be asked for.

## The choice

The request is a counter, `redeals`, in the committed configuration. A call to each shard's leader would
have been shorter, but a command that died half way would leave some shards untold, and a shard without
a leader would need a retry. The configuration already reaches every shard by itself. A shard may skip
versions, so `Configuration` keeps the last version that asked, and a shard begins its pass in the batch
that takes it past that. So each request makes one pass, whoever leads.

The command only watches, and holds no lock while it does: a pass over 2 TB takes hours, and a machine may
need replacing meanwhile. Run again, it joins the pass that is under way.

It first waits for moves to end, since an acceptor that is about to leave would be given the new shares
too, and the pass would free nothing. If one leaves during the pass all the same, the command starts another.

## How it is checked

`TestRedealLetsAShareNumberMove` kills the leader, an acceptor and the command in mid-pass, under load. That
the next move is then accepted shows only what the cluster believes. So the test also takes pieces of an
acceptor's files beforehand, and requires that its successor is sent none of them. Its control, a move without
a pass, finds them again.

On a `dev` cluster with 60,000 records of 8 KiB and 1,000 requests a second, the command took 8.0 s, where
64 MiB/s allows 7.3, and no request failed. A change of the site key took 1.1 s. That run also showed 0% from
start to end: progress goes by the trim point, and all those headers fitted in one segment. A pass that was
asked for now trims in twentieths.
