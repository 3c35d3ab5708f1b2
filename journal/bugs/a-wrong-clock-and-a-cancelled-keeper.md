# A clock that was ahead, and a keeper's replacement that was cancelled

**Who found it.** A tester of the operator's tools, who tried to break [three](a-successor-below-its-predecessor.md) [earlier](no-way-back-from-old-is-dead.md) [fixes](a-new-key-missing-from-a-bundle.md). Nothing was lost in any case.

## A generation below one that acceptors obey

**How it showed.** Keepers were replaced from a machine whose clock was ten minutes ahead, and both sites were then lost. `replace --old-is-dead` from an older file succeeded, and the cluster stayed down.
That was a regression. With such a clock, two folders could also give one keeper the same generation, or the later order the lower one.

**Cause.** The generation came from the clock and the file alone, and acceptors refuse one below the latest that they know.

**Fix.** An acceptor's status says which generation of each keeper it obeys. `replace` goes beyond the third highest answer, so two liars can neither use up the numbers nor hold them down.

**Test.** `AnOldFileWillDoAfterAReplacementFromAClockThatWasAhead` fails without the fix.

**Cost.** One more field in an acceptor's status. Replacing a keeper takes up to a second longer while an acceptor is silent.

## Three slips

| how it showed | cause | fix | test that fails without it |
|---|---|---|---|
| After two replacements that were not committed, `--cancel` went back past the keeper that had served in between. | The note of the first replacement was always kept. | It is written anew if the acceptors obey the file's keeper. | `CancellingGoesBackToNoKeeperThatIsShutOut` |
| In a cluster made by `recover`, `--cancel` undid a replacement of the lost one. | Versions start at 0 again, and the notes stayed. | `recover` drops them. | `ARecoveredClusterHasNoReplacementToCancel` |
| `site-key wait` copied edits that nobody had applied into every bundle. | It finished the bundles from the file. | It leaves them alone if the file is edited. | `WaitingForASiteKeyHandsOutNoEdit` |

## Bundles that were copied before a cancellation

**How it showed (O1).** `--old-is-dead` writes the new keepers into every bundle, and a node never rewrites its file. After `--cancel`, a new keeper went on dialling the abandoned address, so that it or the
kept keeper refused every write. A node that started empty turned away the kept keepers, which alone could tell it of a later version.

**Cause.** The cancellation was in no commit. Versions cannot stand in for it: new keepers that start from an old file find each other only through that file. And an empty node took a replacement that was only
in its file for a committed one.

**Fix.**

- `--cancel` revokes the abandoned generation, and `apply` commits that. No keeper is then dialled at that generation's address, and neither its certificate nor a call that it has made counts. A second replacement
  likewise revokes a first that never called. `fetch` keeps these revocations, and `replace` never gives such a number again.
- Until a replacement is committed, the keeper's table has a `former_generation`, and a file alone shuts out only those before that one. Any commit removes the key. So an empty node does what one with data
  always did: it shuts the old keeper out on the commit or, if it is an acceptor, on the new one's call.
- `--cancel` refuses if three acceptors obey the new keeper, though that is down. It used to go back to a keeper that was shut out.

**Tests.** `NewKeepersFindOneWhoseReplacementWasCancelled`, `AnAcceptorStartedBeforeACancellationObeysTheKeepersThatWereKept`, `AKeeperThatStartsAfterACancellationJoinsTheKeepersThatWereKept` and
`NoCancellationGoesBackToAKeeperWhoseSuccessorHasRun` fail without the fix. `AnEmptyAcceptorShutsOutAKeeperWhoseReplacementIsCommitted` guards what must not change.

**Cost.** One more key in `cluster.toml` for a while, and a line in `[revocations]` for good. A cancellation needs an `apply`. An empty node admits the old keeper for as long as the others do.

## Two gaps in that fix

A tester of it found both. Neither lost a record.

- **`--cancel` still went back to a keeper that was shut out,** if `--old-is-dead` had been run twice and the bundles of the first time were started. It asked only whether acceptors obey the file's last generation.
  It now refuses if they obey any beyond the one that it would restore. The test is `NoCancellationGoesBackPastAKeeperThatTheFileNoLongerNames`.
- **`fetch` kept a replacement that another folder had cancelled.** The next change from that folder committed it, and so stopped the keeper that had been kept. `fetch` now drops a generation that the committed
  version has abandoned. The test is `FetchingDropsAReplacementThatAnotherFolderHasCancelled`.

## What else was looked at

- A replaced standby kept running. That is [fixed](a-replaced-keeper-that-kept-running.md).
- While a keeper's generation is ahead of the clock, `replace --old-is-dead` relies on three acceptors that know it. No fix can do without them, since two may lie. The command now says when too few
  answered, and a keeper whose generation is too low now stops and says why. Running the command again mends it.
- Two folders that both run `--old-is-dead` in that time, before either's keeper has called, give the same generation. Nothing can arbitrate without a commit, so the runbook says to use one folder. The first
  keepers serve, the second wait, and the configuration does not fork.
- If `site-key remove` overtakes a change that only some shards have made, `recover` may make the new cluster under the key that was being left. That breaks no promise: the operator had asked for no key at all,
  and the new folder has the one that it needs. Refusing would only give a salvage one more way to fail. `--new-site-key` gives a fresh key.

## What it left open

Until the replacement was committed, a new keeper admitted an old one. That is [fixed](a-new-keeper-admitted-an-old-one.md).
