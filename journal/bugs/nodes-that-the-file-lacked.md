# UH1, UH3, UH5: commands overlooked a node that their file lacked

**Who found it.** An independent check of the operator's tools.

**How it showed.** A second administrator's folder was older than a keeper.

- `erase` said that no disk yields the records, while that keeper was drained, away, and had them (UH1).
- `audit` did not have it store its latest calls, and said nothing (UH3).
- `cert retire-authorities` shut it out without naming it (UH5). `cert list` left it out.

**Cause.** They took the nodes from the folder's `cluster.toml`. A census adds the shards' members, but not a node without a seat. An edit that removes a node, and is not applied, hid it too.

**Fix.** `admin::latest` gives the nodes that `fetch` would save: the committed ones, with this folder's replacements of dead keepers.
`erase` asks last of all, and goes on waiting if they have changed, so a node that joins meanwhile counts too. `retire-authorities` checks them as well as its file's. Both fail if they cannot ask, and `audit` says so.
`cert list` must work in an outage, so it goes by the latest version that a keeper has heard of, as `status` does.

The other commands were read for the same mistake. Those that change the file refuse an old one, and `backup`, `status` and `declare-lost` ask already. `import` and `restore` use the file's nodes only as addresses.
`cert issue --all` renews only what its file names. `cert revoke` and `retire-authorities` then refuse to shut out another.

**Tests.** `erase_waits_for_a_node_that_the_file_lacks`, `audit_asks_a_keeper_that_the_file_lacks` and `certificates_are_judged_at_a_node_that_the_file_lacks`.

**Cost.** The all-clear and `retire-authorities` need a leader of shard 0. `audit` also calls the keepers' node port, and waits 8 s if it is out of reach.

## The fix dropped addresses that worked (UJ3)

An independent check of it found that `audit` and `erase` failed once new `client` addresses were applied, and until the keepers were restarted. They had swapped the file's addresses for the committed ones.
`latest` now keeps the file's for each node that it has in the same generation, unless another node has taken one. The test is `only_a_node_that_we_do_not_know_is_called_at_its_committed_address`.
