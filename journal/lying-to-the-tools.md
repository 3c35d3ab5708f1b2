# Lying to the tools

Keepers believe only what is signed or sealed. The operator's commands read acceptors' folders and
answers too, and believed all of it.

## `recover`

We planted 18 kinds of lie in two of seven folders (`crates/tools/blindlog/tests/cli/lying_folders.rs`), and ran
the old code, with just the changes needed to read the new hard state.

| outcome | lies |
|---|---|
| Refused to salvage anything | 6: a forged opening, an honest acceptor's share number, another cluster's id, no hard state, a foreign file name, a foreign stamp. The last two also put escape sequences on the terminal. |
| Still running after 10 s | 3: a hard state of 1 TB of holes, a named pipe, an empty segment named for 4 x 10^15 slots |
| Reported 10^12 acknowledged slots as missing | 1: a forged trim point |
| Salvaged everything, and named no folder | 8 |

Now all 18 salvage every record, and name both folders. So does one added since: a true later opening, and no shares.

The rule is the leader's: take each slot's dealing from the latest opening that verifies, since every
opening includes what was committed before it. Trim points and commit points count only if signed.
A folder's own `end` is not used at all. Its shares are read straight from the segments, and the seal
decides. One claim cannot be checked, the share number. So a folder gets one, and a liar can never
supply a threshold alone.

A folder that cannot be used is left out and named, where it used to stop the command. That opened a
hole. The `cluster.toml` may be a provider's copy. With `threshold = 2` and another public key in it,
two forged folders would be the good ones, and the honest five would be left out. So most folders'
stamps must agree with the file.

Against folders made to be slow we weighed a thread and a deadline for each. But an honest folder on a
slow disk would then be dropped, and the result would depend on timing. Instead the work is bounded by
the bytes supplied: plain files of at most 2 GiB, few holes, and 16 openings of each file in a pass.
A liar can still make `recover` hold a few gigabytes.

Our first report said that a folder was "a second copy of share 3" if a liar with that number came
before it, and so blamed the honest one. Now both are used, and the forger is found by dealing the share again.

## `declare-lost`

A declaration weakens recovery, so it should exist only during the outage that it is about. The
command sends none to a shard that is serving. It repeats itself to every keeper until the shard
serves, which covers a keeper that restarts without storing anything. Keepers check the certificate,
the names and the budget themselves, and drop a name when its machine is replaced.

We believed that naming an acceptor which answers had no effect, and our test said so. It passed twice and
then failed: the cluster resumed when the wrong two were named. In each campaign there is a moment at which
an acceptor has promised and its share is still on the way, and it then counts as silent. That rule stays, since
it is how a liar that withholds its share is declared. The command now refuses a running acceptor that no keeper waits for.

## Certificates

`retire-authorities` waited until no running node used an old certificate. Reading the certificate
from the handshake, instead of from the node's report, would not help: a liar can really go on using it.
A flag to override the check would leave the liar in charge of the default. So the command goes ahead
if every shard can do without those that lag, and names them. The price is that two honest laggards
now get a warning where they got a refusal.

## `status` and `rebalance`

`status --json` printed an acceptor's answer as it came: any text, and a megabyte that indenting could
multiply by a hundred. Now only known figures are kept. An acceptor could also tell the leader of damage
and deny it to `status`, which counted it as a spare.

`rebalance` begins no move beside a caught liar, and ends none, which would erase the old copy, while the
newcomer is one. `replace` needed no change. It waits only for keepers, and of the five acceptors that must
report a trim point three are honest, so every quorum has one.

Left for the redesign of membership: a move takes one acceptor out, so two liars besides can stop the shard while
it lasts. One liar can keep a move from beginning or ending, by looking unwell or unaware. `replace` still works then.
*[That redesign](membership.md) ended both: see `TwoLiarsBlockNoChange`.*
