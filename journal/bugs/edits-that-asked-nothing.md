# Two changes that did harm unasked, and slips of the tools

Leads of independent checks, each confirmed by reading.

| what happened | cause | fix | test |
|---|---|---|---|
| Lowering `txn_operations_max` or `txn_bytes_max` refused writes, and asked nothing. | They were not among the dangers of a change. | They are. | `a_change_is_dangerous_if_it_could_discard_history_or_refuse_writes` |
| `rebalance --drain` could shorten the audit trail. | With a quota, its default size falls as a machine gains shards. Only the file's edits were asked about, and not the command's own. | It asks about the tables that it will end with, before the first move. | `moves_that_would_shorten_the_audit_trail_are_asked_about` |
| `cert accept FILE...`, run again after it had stopped at a bad file, stopped at the first good one. | That request was no longer waiting. | A certificate that is already in place is accepted. | `an_existing_ca_signs_requests_and_later_hands_over_a_key` |
| A backup to S3 over HTTPS needs `ca-certificates`, which neither the package nor the image brought. A container did not come back after a clean reboot. | | Both bring it, and the manual has `--restart unless-stopped`. | None: there is no container engine here. |
| `init` and `cert new-authority` took a CA that had expired, which stock clients refuse. | Nodes do not look at an authority's dates. | Both refuse it. | `a_ca_that_has_expired_is_not_taken` |
| `--timeout 500000000000years` aborted a command. | The sum with the time overflowed. | It counts as 136 years. | `moves_that_would_shorten_the_audit_trail_are_asked_about` |
