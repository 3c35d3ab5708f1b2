# `replace` shut out the new keeper, and left the old one serving

**How it showed.** One folder ran `replace --old-is-dead` for the keepers, and the new ones served. Before its `apply`, a second folder replaced one of them, and was told
"The old keeper is shut out". That keeper went on taking writes, and its successor never served. The first folder's `fetch` and `apply` then undid the committed replacement. Nothing was lost.

**Who found it.** A tester of the operator's tools.

**Cause.** A generation that is not committed came from the clock, and a committed one was the last committed one plus 1. So the later order had the lower number, and nodes go by the number.

**Fix.** Every keeper's generation comes from the clock. A committed one is also above the last committed one, and above the one that runs, if that answers. `fetch` then drops the superseded
replacement by its old rule. `status` says when a keeper runs in a generation that neither the file nor a commit has.

**Test.** `replace::a_keeper_whose_generation_is_in_no_commit_is_shut_out_by_a_replacement_from_another_folder` fails without the fix.

**Cost.** Keepers' generations are long numbers. A clock that was ahead broke `--old-is-dead` from an old file, until [the acceptors were asked too](a-wrong-clock-and-a-cancelled-keeper.md).
