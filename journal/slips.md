# Slips in `cluster.toml`, and files that must go on opening

## The problem

Trying 0.1.0 as a hospital would found four ways to do harm with no warning. `quota_bytes = 500` and `history_age = "6m"` (meant as GB and
months) were applied, and later destroyed the history. `read = ["patient/*/Observation/"]` was applied, and then denied the read. Three regions
of one cloud passed as three companies, and `b1.example.net.` as another machine than `b1.example.net`. And the default of 4 GiB of history was
13 s of the peak, with nothing to show it.

Refusing such values is easy. But the text of `cluster.toml` is stored data: it is committed in the log, copied into every node's `directory`, and
lies in bundles. `Configuration::cluster` parses it with `expect`. A new rule in the parser would abort every keeper of a cluster that had such a value.

## Where the new rules apply

| option | why not |
|---|---|
| In the parser, for all | Stored text no longer opens. |
| Only in `apply` and `init` | `[tuning]` is usually written between `init` and the first start, and a node reads its own file at each start. Neither passes through `apply`. |
| Also in `serve`, for values that differ from the committed ones | A node that starts empty from an old bundle has no committed version, and would be refused. |
| **By the file's `format`** | Chosen. |

`init` and `dev` write `format = 3`, and the parser is strict for it, so every command and every start is. Format 2, or no `format`, is checked by
the rules of its time. What else it breaks is kept as its *slips*: `plan` fails on them, `serve` warns, and a change may keep or remove them but add none.
That check is in `Configuration::change`, so the leader makes it, and writing `format = 2` into a file gains nothing. A company that holds too many
shares under two spellings may lose them one at a time.

The same number answers a later question. When `*` gets a meaning in rights, no file of format 3 has a bare one, and in format 2 it stays a
character. So no right widens. `{ literal = "a*b" }` is for keys that really have one.

`index_cache_bytes` could not simply be deleted, for the same reason. `earlier.rs` renames it in the text before the parser sees it.

## What cannot be meant

The first idea was a least size for each knob, such as 64 MiB for a quota. But the fault tests set `quota_bytes = "1KiB"` and `history_age = "2s"`
on purpose, and so may a user who rehearses a full disk. What marks a slip is the missing or ambiguous unit, not the number. So a bare number under
1 MiB is refused, and a size with its unit is not. `"500MB"` for 500 GB cannot be told from the file, and that is what the confirmation is for.

A wrong guess: refusing every `m` in `history_age`. Go prints 100 s as `1m40s`, so `m` beside `h` or `s` is taken as minutes.

An independent review found `"!patient/vip/"`, which looks like an exclusion and excludes nothing, and `company = "AWS us-east-1"`. So a region is left out of
a company's name, and the large clouds' other names are known. No list can catch every disguise: the file is still trusted to tell the truth.

## When a command asks

It asks whenever a limit gets tighter, and not only if the limit bites today: the quota of 500 bytes did its harm later. Taking a right away does not ask.
That is the plain meaning of the edit, it is often urgent, and it discards nothing. Wrong addresses can stop writes too, and are not asked about, since
nothing tells them from right ones.

A node takes its quota and reserve from its own file when it starts, committed or not. So `"500MB"` in an edit that was never applied used to cost the history, unasked.

| option | |
|---|---|
| Ignore a tighter limit until it is committed | A node could not be kept off a shared disk without a quorum. Some twenty fault tests set one node's quota by its file. |
| The leader checks whether any quota is committed | It cannot tell a full disk from a raised reserve. |
| **The node says that it is low only by its own limits** | Chosen. It stops puts as before, and counts as having room when the leader decides about history. |

A node that has heard of no commit takes every limit for its own. A leader that is truly low keeps the history while a standby is low only by an edit, since that one would have taken over.

## How much history

A quarter of `live_bytes`, which counts history too, so a third of the current records. Counting only current records would make a large mistaken
delete shrink its own allowance faster. A larger delete is spared by [a stored high-water mark](bugs/a-large-delete-outgrew-the-history.md).

To report the reach, a keeper reads two rows of its own store twice a second. A confirmed read would have cost an idle cluster a round to the acceptors each time.

## Certificates

Every node's certificate named `node.blindlog.invalid`, because rustls wants a name to check. That made it the one name a client could check for all keepers,
and acceptors had it too. Nodes now check the chain and the identity only. Dropping the name was not enough: with no DNS name, OpenSSL and others fall
back on the common name, so an acceptor's has a space in it.
