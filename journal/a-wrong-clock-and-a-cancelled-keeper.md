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

## What is still open

**O1: bundles that were copied before a cancellation.** `--old-is-dead` writes the new keepers into every bundle, and a node never rewrites its file. After `--cancel`:

- A new keeper goes on dialling the abandoned address, since a keeper is dialled at its highest generation in any source. Either it or the kept keeper refuses every write, and `status` may not show that.
  Leaving out a file that is older than the commit was rejected, by reading: new keepers that start from an old file find each other only through it. `NewKeepersFindOneWhoseReplacementWasCancelled` shows it.
- An acceptor that starts empty goes by its file, and turns away the kept keepers, which alone could tell it of a later version. `AnAcceptorStartedBeforeACancellationObeysTheKeepersThatWereKept` shows it.

Copying the bundle again and restarting the node heals both. The command and the runbook now say so.

These have no test:

- While a keeper's generation is ahead of the clock, `replace` relies on three acceptors that know it. If fewer can be reached, use `fetch --stored` first. Two folders that both run `--old-is-dead` in that time,
  before either's keeper has called, still give the same generation: the keepers that start second wait, and their folder's `status` says that the cluster takes no writes.
- If `site-key remove` overtakes a change that only some shards have made, `recover` may make the new cluster under the key that was being left. `--new-site-key` avoids that.
- A replaced standby can be shut out before it hears of the commit. It then keeps running, refused by every node, until it is stopped.
