# Example Prometheus rules. They assume one cluster, whose nodes are the targets of a job called
# "blindlog". docs/operations.md says what to do about each.
groups:
  - name: blindlog
    rules:
      # Each keeper reports what it can see. One that is cut off sees the worst, so take the best.
      - alert: BlindlogNotServing
        expr: max by (shard) (blindlog_serving) == 0 or absent(blindlog_serving)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Writes are refused. `blindlog status` says why.

      - alert: BlindlogNothingToSpare
        expr: max by (shard) (blindlog_failures_to_spare) == 0 and max by (shard) (blindlog_serving) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: One more failure could stop shard {{ $labels.shard }}.

      # A keeper knows only what it caught itself, so take the worst.
      - alert: BlindlogAcceptorLies
        expr: max by (acceptor) (blindlog_acceptor_caught_lying) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.acceptor }} forges or withholds what it stores. `blindlog status` says which. Replace it."

      - alert: BlindlogRequestsFailing
        expr: |
          sum(rate(blindlog_requests_total{outcome=~"busy|unavailable|abandoned"}[5m]))
            / sum(rate(blindlog_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused or time out."

      - alert: BlindlogLowOnSpace
        expr: max by (instance) (blindlog_low_on_space) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is low on space, or leads acceptors that are."

      - alert: BlindlogKeeperImpaired
        expr: max by (instance, cause) (blindlog_impaired) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is unfit to lead: {{ $labels.cause }}."

      - alert: BlindlogNodeDown
        expr: up{job="blindlog"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      # The leader's view needs no scrape of the providers' machines, nor any trust in them.
      - alert: BlindlogAcceptorNotVoting
        expr: min by (acceptor) (blindlog_acceptor_voting) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.acceptor }} is down, or is still catching up."

      - alert: BlindlogNotCaughtUp
        expr: min by (instance) (blindlog_caught_up) == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has been catching up for an hour."

      - alert: BlindlogDamagedShares
        expr: max by (acceptor) (blindlog_acceptor_damaged_slots) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.acceptor }} has rot that is not being repaired. Check its disk."

      # The second is the leader's view. An acceptor that has no cold storage and says so is lying.
      - alert: BlindlogColdStorageFailing
        expr: blindlog_cold_storage_failing == 1 or blindlog_acceptor_cold_storage_away == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A node cannot use its cold storage, so its disk is filling. `blindlog status` says why.

      - alert: BlindlogSlowWrites
        expr: |
          histogram_quantile(0.99,
            sum by (shard, le) (rate(blindlog_request_seconds_bucket{kind="write"}[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: p99 of writes to shard {{ $labels.shard }} is {{ $value | humanizeDuration }}.

      - alert: BlindlogSlowDisk
        expr: |
          histogram_quantile(0.99, rate(blindlog_fsync_seconds_bucket[5m])) > 0.03
            or histogram_quantile(0.99, rate(blindlog_disk_write_seconds_bucket[5m])) > 0.03
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} is slow.

      - alert: BlindlogFrequentElections
        expr: sum by (shard) (increase(blindlog_elections_won_total[1h])) > 6
        labels: {severity: ticket}
        annotations:
          summary: Shard {{ $labels.shard }} keeps changing its leader. Check the keepers' network and CPU.

      - alert: BlindlogBackupStale
        expr: max(blindlog_backup_stale) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The backup is stale. Check that `blindlog backup` runs, and what it prints.

      - alert: BlindlogNoBackup
        expr: max(blindlog_backup_end_seconds) == 0
        for: 24h
        labels: {severity: ticket}
        annotations:
          summary: The cluster has never been backed up.

      - alert: BlindlogAuditTrailIncomplete
        expr: |
          increase(blindlog_unrecorded_calls_total[1h]) > 0
          or blindlog_audit_unbroken_since_seconds > time() - 3600
            and blindlog_audit_unbroken_since_seconds != min_over_time(blindlog_audit_unbroken_since_seconds[30d])
        labels: {severity: ticket}
        annotations:
          summary: The audit trail may lack calls to {{ $labels.instance }}. That keeper has crashed or lost its disk, or the log took none of them for too long.

      - alert: BlindlogAuditTrailFilling
        expr: min by (shard) (blindlog_audit_discards_in_seconds) < 30 * 24 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: In {{ $value | humanizeDuration }}, the audit trail of shard {{ $labels.shard }} must discard calls that are younger than audit_age. Raise audit_bytes.

      - alert: BlindlogCertificateExpiring
        expr: blindlog_certificate_expiry_seconds - time() < 30 * 24 * 3600
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
