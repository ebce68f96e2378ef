# Alerts for one cluster. docs/operations.md says what to do about each.
groups:
  - name: fedfence
    rules:
      - alert: FedfenceQuorumLost
        # It also fires when no replica can be scraped.
        expr: absent(fedfence_ledger_has_quorum == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No ledger replica has a leader, so patients cannot revoke.

      - alert: FedfenceNodeDown
        expr: up{job=~"fedfence-.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: FedfenceReplicaOutOfService
        expr: fedfence_ledger_has_quorum == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is recovering or cut off, so one failure fewer is tolerated."

      - alert: FedfenceReplicasDiverged
        expr: fedfence_replica_diverged_members > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Replicas hold different records. See "Diverged replicas" in docs/recovery.md.

      - alert: FedfenceClockUnconfirmed
        expr: fedfence_replica_clock_confirmed == 0 and fedfence_replica_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No majority of clocks agrees, so rounds neither open nor publish.

      - alert: FedfenceViewStale
        expr: fedfence_aggregator_view_age_seconds > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a stale view of consent, and refuses devices."

      - alert: FedfenceRoundLate
        # An aggregator with a stale view has not heard of rounds that ended.
        expr: max(fedfence_aggregator_round_overdue_seconds and fedfence_aggregator_view_age_seconds < 2) > 10
        labels: {severity: warning}
        annotations:
          summary: "A round is unpublished {{ $value | humanizeDuration }} after its deadline."

      - alert: FedfenceCohortsReduced
        # The ratio rises for a moment whenever the aggregators test for more capacity.
        expr: min(avg_over_time(fedfence_aggregator_cohort_capacity_ratio[10m])) < 0.95
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The aggregators have capacity for only {{ $value | humanizePercentage }} of a study's cohort."

      - alert: FedfenceDiskFilling
        expr: predict_linear(fedfence_ledger_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a week."

      - alert: FedfenceDiskNearlyFull
        expr: fedfence_ledger_disk_free_bytes < 4 * 1024 ^ 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B free, and refuses models below 512 MiB."

      - alert: FedfenceCertificateExpiring
        expr: fedfence_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
