# Prometheus alert rules. They expect the scrape jobs "lemarkd" and "lemark-validator" of one ledger.
# Each `runbook` is a section of docs/operations.md.
groups:
  - name: lemark
    rules:
      - alert: LemarkViolation
        expr: lemark_validator_violations > 0
        labels: {severity: critical}
        annotations:
          summary: The validator found a step that the specification does not allow.
          runbook: operations.md#lemarkviolation
      - alert: LemarkAnswerWithheld
        expr: lemark_events_total{event="answer_withheld"} > 0
        labels: {severity: critical}
        annotations:
          summary: An answer failed the replica's own check, and was not sent.
          runbook: operations.md#lemarkanswerwithheld
      - alert: LemarkFork
        expr: sum(lemark_events_total{event="fork_detected"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Two certificates conflict. The replicas that have the proof issue no receipts.
          runbook: operations.md#lemarkfork
      - alert: LemarkLeaderEquivocated
        expr: sum(lemark_events_total{event="leader_equivocated"}) > 0
        labels: {severity: critical}
        annotations:
          summary: A leader has signed conflicting checkpoints in one term.
          runbook: operations.md#lemarkleaderequivocated
      - alert: LemarkMessagesRefused
        expr: increase(lemark_validator_refused_messages_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Peers have refused messages of {{ $labels.replica }} as forged or malformed."
          runbook: operations.md#lemarkmessagesrefused
      - alert: LemarkTraceLost
        expr: delta(lemark_validator_lost_windows[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The end of a trace is lost. That is no violation, but it needs a power loss to explain it.
          runbook: operations.md#lemarktracelost
      - alert: LemarkValidatorSilent
        expr: absent(up{job="lemark-validator"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: No validator answers, so steps are checked only inside each replica.
          runbook: operations.md#lemarkvalidatorsilent
      - alert: LemarkTraceSilent
        expr: lemark_validator_replica_silent == 1 and on (replica) lemark_replica_info
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} is running, but does not stream its trace."
          runbook: operations.md#lemarktracesilent
      - alert: LemarkValidatorLag
        expr: lemark_validator_lag_seconds > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The validator is {{ $value | humanizeDuration }} behind."
          runbook: operations.md#lemarkvalidatorlag
      - alert: LemarkPaymentsNotSettling
        # Invalid batches count only if no batch at all gets receipts.
        expr: >-
          sum(rate(lemark_batch_results_total{result="receipted"}[2m]))
          < (sum(rate(lemark_submitted_batches_total[2m])) - sum(rate(lemark_batch_results_total{result="invalid"}[2m]))) / 2
          or sum(rate(lemark_batch_results_total{result="receipted"}[2m])) == 0 and sum(rate(lemark_submitted_batches_total[2m])) > 0
          or absent(lemark_is_healthy == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Most submitted batches get no receipts, or no replica is healthy.
          runbook: operations.md#lemarkpaymentsnotsettling
      - alert: LemarkNoQuorum
        # This also holds for a site that scrapes only its own replicas.
        expr: absent(lemark_has_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No replica knows a leader, so transfers and reads fail.
          runbook: operations.md#lemarknoquorum
      - alert: LemarkQuorumAtRisk
        # During an upgrade, a leader of release 1.1.0 has only lemark_connected_peers, which includes learners.
        expr: >
          lemark_is_leader == 1 and lemark_voters > 2
          and (lemark_connected_voters - on (job) group_left () sum by (job) (lemark_is_unhealthy_voter)
               or lemark_connected_voters or lemark_connected_peers) <= floor(lemark_voters / 2)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: One more failure stops the ledger.
          runbook: operations.md#lemarkquorumatrisk
      - alert: LemarkReplicaUnhealthy
        expr: up{job="lemarkd"} == 0 or lemark_is_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not healthy."
          runbook: operations.md#lemarkreplicaunhealthy
      - alert: LemarkClockWrong
        expr: abs(lemark_clock_seconds - timestamp(lemark_clock_seconds)) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong by {{ $value }} s."
          runbook: operations.md#lemarkclockwrong
      - alert: LemarkLedgerTimeAhead
        expr: max(lemark_ledger_time_seconds) - time() > 60
        labels: {severity: critical}
        annotations:
          summary: "Ledger time is {{ $value }} s in the future."
          runbook: operations.md#lemarkledgertimeahead
      - alert: LemarkFormatOutdated
        expr: max(lemark_format_version) < 4 unless min(delta(lemark_unimported_entries[10m])) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Format version 4 is not active, and no key import makes progress.
          runbook: operations.md#lemarkformatoutdated
      - alert: LemarkUnsaltedBatches
        expr: sum(rate(lemark_events_total{event="unsalted_batch_admitted"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: A member signs batches without salts, so its creditors can guess each other's payments.
          runbook: operations.md#lemarkunsaltedbatches
      - alert: LemarkDiskFillingUp
        expr: >-
          predict_linear(lemark_disk_available_bytes[1h], 24 * 3600) < lemark_disk_reserve_bytes
          or lemark_disk_available_bytes < 2 * lemark_disk_reserve_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will reach its reserve within 24 hours."
          runbook: operations.md#lemarkdiskfillingup
      - alert: LemarkArchiveBacklog
        expr: (lemark_history_unarchived_segments > 64 or lemark_has_archive_error == 1) and lemark_archives > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not archiving its sealed segments in time."
          runbook: operations.md#lemarkarchivebacklog
      - alert: LemarkArchiveStalled
        expr: lemark_stalled_archives > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An archive does not respond to {{ $labels.instance }}."
          runbook: operations.md#lemarkarchivestalled
      - alert: LemarkMemoryCorruption
        expr: lemark_memory_reloads_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found its memory corrupt, and has reloaded."
          runbook: operations.md#lemarkmemorycorruption
      - alert: LemarkHistoryDamaged
        expr: lemark_history_damaged_segments > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has sealed segments without a good copy."
          runbook: operations.md#lemarkhistorydamaged
      - alert: LemarkCertificateExpiry
        expr: lemark_tls_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The client-facing certificate of {{ $labels.instance }} expires within 14 days."
          runbook: operations.md#lemarkcertificateexpiry
