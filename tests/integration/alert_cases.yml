# Unit tests of the alert rules, for `promtool test rules`.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy ledger raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="lemark-validator"}', values: 1+0x60}
      - {series: 'up{job="lemarkd"}', values: 1+0x60}
      - {series: lemark_validator_violations, values: 0+0x60}
      - {series: lemark_validator_lost_windows, values: 2+0x60}
      - {series: 'lemark_validator_replica_silent{replica="r9"}', values: 1+0x60}
      - {series: lemark_has_leader, values: 1+0x60}
      - {series: lemark_is_healthy, values: 1+0x60}
      - {series: lemark_is_leader, values: 1+0x60}
      - {series: lemark_voters, values: 7+0x60}
      - {series: lemark_connected_peers, values: 4+0x60}
      - {series: lemark_disk_available_bytes, values: 1000000-10x60}
      - {series: lemark_disk_reserve_bytes, values: 1000+0x60}
      - {series: lemark_history_unarchived_segments, values: 500+0x60}
      - {series: lemark_archives, values: 0+0x60}
      - {series: lemark_format_version, values: 3+0x60}
      - {series: lemark_unimported_entries, values: 100-1x60}
      - {series: 'lemark_events_total{event="unsalted_batch_admitted"}', values: 5+0x60}
      - {series: lemark_clock_seconds, values: 2+60x60}
      - {series: lemark_ledger_time_seconds, values: 0+60x60}
      - {series: lemark_tls_certificate_expiry_time_seconds, values: 9000000+0x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 60m, exp_samples: []}
  - name: every alert fires on its fault
    interval: 1m
    input_series:
      - {series: 'up{job="lemark-validator"}', values: 0+0x60}
      - {series: 'up{job="lemarkd"}', values: 0+0x60}
      - {series: lemark_validator_violations, values: 1+0x60}
      - {series: 'lemark_events_total{event="leader_equivocated"}', values: 1+0x60}
      - {series: 'lemark_events_total{event="fork_detected"}', values: 1+0x60}
      - {series: 'lemark_events_total{event="answer_withheld"}', values: 1+0x60}
      - {series: lemark_validator_lost_windows, values: 0+0x30 1+0x30}
      - {series: lemark_validator_lag_seconds, values: 6+0x60}
      - {series: 'lemark_validator_replica_silent{replica="r0"}', values: 1+0x60}
      - {series: 'lemark_replica_info{replica="r0"}', values: 1+0x60}
      - {series: lemark_has_leader, values: 0+0x60}
      - {series: lemark_is_leader, values: 1+0x60}
      - {series: lemark_voters, values: 7+0x60}
      - {series: lemark_connected_peers, values: 3+0x60}
      - {series: lemark_disk_available_bytes, values: 1000000-1000x60}
      - {series: lemark_disk_reserve_bytes, values: 1000+0x60}
      - {series: lemark_history_unarchived_segments, values: 500+0x60}
      - {series: lemark_history_damaged_segments, values: 1+0x60}
      - {series: lemark_archives, values: 2+0x60}
      - {series: lemark_format_version, values: 3+0x60}
      - {series: lemark_unimported_entries, values: 100+0x60}
      - {series: 'lemark_events_total{event="unsalted_batch_admitted"}', values: 0+1x60}
      - {series: lemark_stalled_archives, values: 1+0x60}
      - {series: lemark_memory_reloads_total, values: 1+0x60}
      - {series: lemark_clock_seconds, values: 7+60x60}
      - {series: lemark_ledger_time_seconds, values: 90000+0x60}
      - {series: lemark_tls_certificate_expiry_time_seconds, values: 90000+0x60}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 60m
        exp_samples: [{labels: "{}", value: 22}]
  - name: an idle ledger raises no payment alert
    interval: 1m
    input_series:
      - {series: lemark_is_healthy, values: 1+0x5}
      - {series: lemark_submitted_batches_total, values: 0+0x5}
      - {series: 'lemark_batch_results_total{result="receipted"}', values: 0+0x5}
      - {series: 'lemark_batch_results_total{result="invalid"}', values: 0+0x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="LemarkPaymentsNotSettling", alertstate="firing"}) or vector(0)
        eval_time: 5m
        exp_samples: [{labels: "{}", value: 0}]
  - name: invalid batches beside receipted ones raise no payment alert
    interval: 1m
    input_series:
      - {series: lemark_is_healthy, values: 1+0x5}
      - {series: lemark_submitted_batches_total, values: 0+900x5}
      - {series: 'lemark_batch_results_total{result="receipted"}', values: 0+90x5}
      - {series: 'lemark_batch_results_total{result="invalid"}', values: 0+800x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="LemarkPaymentsNotSettling", alertstate="firing"}) or vector(0)
        eval_time: 5m
        exp_samples: [{labels: "{}", value: 0}]
  - name: expired, refused or unanswered batches raise the payment alert on healthy replicas
    interval: 1m
    input_series:
      - {series: lemark_is_healthy, values: 1+0x5}
      - {series: lemark_submitted_batches_total, values: 0+100x5}
      - {series: 'lemark_batch_results_total{result="receipted"}', values: 0+40x5}
      - {series: 'lemark_batch_results_total{result="invalid"}', values: 0+0x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="LemarkPaymentsNotSettling", alertstate="firing"}) or vector(0)
        eval_time: 5m
        exp_samples: [{labels: "{}", value: 1}]
  - name: the payment alert fires if every batch is invalid
    interval: 1m
    input_series:
      - {series: lemark_is_healthy, values: 1+0x5}
      - {series: lemark_submitted_batches_total, values: 0+100x5}
      - {series: 'lemark_batch_results_total{result="receipted"}', values: 0+0x5}
      - {series: 'lemark_batch_results_total{result="invalid"}', values: 0+100x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="LemarkPaymentsNotSettling", alertstate="firing"}) or vector(0)
        eval_time: 5m
        exp_samples: [{labels: "{}", value: 1}]
  - name: a connected voter that is not healthy does not count toward the quorum
    interval: 1m
    input_series:
      - {series: 'lemark_is_leader{job="lemarkd",instance="r0"}', values: 1+0x20}
      - {series: 'lemark_voters{job="lemarkd",instance="r0"}', values: 3+0x20}
      - {series: 'lemark_connected_voters{job="lemarkd",instance="r0"}', values: 2+0x20}
      - {series: 'lemark_is_unhealthy_voter{job="lemarkd",instance="r0"}', values: 0+0x20}
      - {series: 'lemark_is_unhealthy_voter{job="lemarkd",instance="r1"}', values: 0+0x9 1+0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="LemarkQuorumAtRisk"})', eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="LemarkQuorumAtRisk", alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}
