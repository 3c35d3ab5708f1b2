# Each rule of docs/alerts.yml fires on its condition, and none fires on a healthy cluster.
#
#     promtool test rules verify/alerts_test.yml
rule_files: [../docs/alerts.yml]
evaluation_interval: 1m
tests:
  - name: healthy
    interval: 1m
    input_series:
      - &serving {series: 'blindlog_serving{shard="0",instance="a1"}', values: 1x1500}
      - {series: 'blindlog_serving{shard="0",instance="b1"}', values: 0x120}
      - {series: 'blindlog_failures_to_spare{shard="0"}', values: 2x120}
      - {series: 'blindlog_acceptor_voting{acceptor="3"}', values: 1x120}
      - {series: 'blindlog_backup_stale', values: 0x120}
      - {series: 'blindlog_requests_total{outcome="ok"}', values: 0+600x120}
      - {series: 'blindlog_certificate_expiry_seconds', values: 31536000x120}
      - {series: 'blindlog_audit_discards_in_seconds{shard="0"}', values: 3000000x120}
    promql_expr_test:
      - {expr: &firing 'group by (alertname) (ALERTS{alertstate="firing"})', eval_time: 2h, exp_samples: []}
  - name: no keeper serves a shard
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_serving{shard="1"}', values: 0x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="BlindlogNotServing"}', value: 1}]}
  - name: no spare
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_failures_to_spare{shard="0"}', values: 0x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: [{labels: '{alertname="BlindlogNothingToSpare"}', value: 1}]}
  - name: one keeper has caught a liar
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_acceptor_caught_lying{acceptor="3",instance="a1"}', values: 0x120}
      - {series: 'blindlog_acceptor_caught_lying{acceptor="3",instance="b1"}', values: 1x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: [{labels: '{alertname="BlindlogAcceptorLies"}', value: 1}]}
  - name: one request in fifty is refused
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_requests_total{outcome="ok"}', values: 0+490x120}
      - {series: 'blindlog_requests_total{outcome="busy"}', values: 0+10x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 12m, exp_samples: [{labels: '{alertname="BlindlogRequestsFailing"}', value: 1}]}
  - name: a low disk
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_low_on_space{instance="a1"}', values: 1x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: [{labels: '{alertname="BlindlogLowOnSpace"}', value: 1}]}
  - name: an impaired keeper
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_impaired{instance="a1",cause="disk"}', values: 1x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="BlindlogKeeperImpaired"}', value: 1}]}
  - name: a silent node
    interval: 1m
    input_series:
      - *serving
      - {series: 'up{job="blindlog",instance="a2"}', values: 0x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="BlindlogNodeDown"}', value: 1}]}
  - name: an acceptor that does not vote
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_acceptor_voting{acceptor="3"}', values: 0x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 16m, exp_samples: [{labels: '{alertname="BlindlogAcceptorNotVoting"}', value: 1}]}
  - name: a long catch-up
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_caught_up{instance="a2"}', values: 0x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 61m, exp_samples: [{labels: '{alertname="BlindlogNotCaughtUp"}', value: 1}]}
  - name: rot
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_acceptor_damaged_slots{acceptor="3"}', values: 4x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="BlindlogDamagedShares"}', value: 1}]}
  - name: cold storage
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_cold_storage_failing{shard="0",instance="3"}', values: 1x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="BlindlogColdStorageFailing"}', value: 1}]}
  - name: slow writes
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_request_seconds_bucket{kind="write",shard="0",le="0.05"}', values: 0+90x120}
      - {series: 'blindlog_request_seconds_bucket{kind="write",shard="0",le="0.1"}', values: 0+100x120}
      - {series: 'blindlog_request_seconds_bucket{kind="write",shard="0",le="+Inf"}', values: 0+100x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 17m, exp_samples: [{labels: '{alertname="BlindlogSlowWrites"}', value: 1}]}
  - name: slow syncs
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_fsync_seconds_bucket{le="0.02"}', values: 0+90x120}
      - {series: 'blindlog_fsync_seconds_bucket{le="0.1"}', values: 0+100x120}
      - {series: 'blindlog_fsync_seconds_bucket{le="+Inf"}', values: 0+100x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 17m, exp_samples: [{labels: '{alertname="BlindlogSlowDisk"}', value: 1}]}
  - name: an election each minute
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_elections_won_total{shard="0"}', values: 0+1x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="BlindlogFrequentElections"}', value: 1}]}
  - name: a stale backup
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_backup_stale', values: 1x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="BlindlogBackupStale"}', value: 1}]}
  - name: no backup
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_backup_end_seconds', values: 0x1500}
    promql_expr_test:
      - {expr: *firing, eval_time: 25h, exp_samples: [{labels: '{alertname="BlindlogNoBackup"}', value: 1}]}
  - name: unrecorded calls
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_unrecorded_calls_total{instance="a1"}', values: 0 0 7x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: [{labels: '{alertname="BlindlogAuditTrailIncomplete"}', value: 1}]}
  - name: a certificate with a week left
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_certificate_expiry_seconds', values: 604800x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: [{labels: '{alertname="BlindlogCertificateExpiring"}', value: 1}]}
  - name: a keeper that is back from a crash
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_audit_unbroken_since_seconds{instance="a1"}', values: 0x9 600x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="BlindlogAuditTrailIncomplete"}', value: 1}]}
      - {expr: *firing, eval_time: 75m, exp_samples: []}
  - name: the audit trail has under 30 days of room
    interval: 1m
    input_series:
      - *serving
      - {series: 'blindlog_audit_discards_in_seconds{shard="0"}', values: 2500000x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="BlindlogAuditTrailFilling"}', value: 1}]}
