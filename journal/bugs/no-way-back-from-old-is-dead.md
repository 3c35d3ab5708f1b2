# Keepers that came back before their successors started could not be kept

**How it showed.** After `replace --old-is-dead`, the old keepers booted before any new one was started, and served. `status` said that the cluster took no writes. `fetch`, `apply` and
`cert revoke` failed, and no command went back. Where `fetch` did reach a keeper, it kept the abandoned replacements for the next change to commit. Nothing was lost.

**Who found it.** A tester of the operator's tools.

**Cause.** The command overwrote the keeper's table, and the tools trust no generation below the file's. They should not: those machines may be in other hands.

**Fix.** The command notes the former table in a comment, as it does for an acceptor, together with the file's version. `replace --cancel` puts it back, unless the version has changed or the new keeper
answers. `fetch` carries the note over, and names that command. If a new keeper is silent, `status` asks the old one, and says so if that runs.

**Test.** `replace::keepers_that_return_before_their_successors_start_can_be_kept` fails without the fix.

**What it does not cover.** The abandoned certificate stayed valid, and bundles that were copied meanwhile kept the abandoned keeper. Both were [fixed later](a-wrong-clock-and-a-cancelled-keeper.md#bundles-that-were-copied-before-a-cancellation).

**Cost.** `status` takes up to a second longer while such a new keeper is silent.
