# Alerts for one cluster. docs/operators.md says what to do about each.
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

      - alert: FedfenceGatewayDown
        # The leader knows every gateway, also one that is not scraped.
        expr: max(fedfence_ledger_disconnected_gateways and fedfence_replica_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The leader has no connection with {{ $value }} gateways."

      - alert: FedfenceHistoryLost
        expr: max(fedfence_ledger_lost_models + fedfence_ledger_lost_segments) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No replica or bucket has {{ $value }} models and segments. Run 'fedfence backup repair'."

      - alert: FedfenceHistoryIncomplete
        expr: fedfence_ledger_missing_models + fedfence_ledger_missing_segments > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} models and segments. Replace no other disk."

      - alert: FedfenceObjectStoreFailing
        expr: avg_over_time(fedfence_ledger_object_store_failing[5m]) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot upload or check objects, and keeps their local copies."

      - alert: FedfenceReplicasDiverged
        expr: fedfence_replica_diverged_members > 0 or fedfence_replica_diverged_ledgers > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Replicas hold or held different records. See "Diverged replicas" in docs/reference/recovery.md.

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

      - alert: FedfenceUpdatesLost
        expr: increase(fedfence_aggregator_lost_updates_total[10m]) > 0 or increase(fedfence_aggregator_lost_shares_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A round that {{ $labels.instance }} coordinated has lost accepted updates."

      - alert: FedfenceUpdatesUnmirrored
        expr: fedfence_aggregator_unmirrored_updates > 0 or increase(fedfence_aggregator_updates_accepted_alone_total[3m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds accepted updates without a mirror."

      - alert: FedfenceRoundLate
        # An aggregator with a stale view has not heard of rounds that ended.
        expr: max(fedfence_aggregator_round_overdue_seconds and fedfence_aggregator_view_age_seconds < 2) > 10
        labels: {severity: warning}
        annotations:
          summary: "A round is unpublished {{ $value | humanizeDuration }} after its deadline."

      - alert: FedfenceStudyAborting
        # A replica without a majority has not heard of later rounds.
        expr: max by (study) (fedfence_ledger_consecutive_aborted_rounds and on (instance) fedfence_ledger_has_quorum == 1) >= 3
        labels: {severity: warning}
        annotations:
          summary: "Study {{ $labels.study }} has aborted its last {{ $value }} rounds."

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

      - alert: FedfenceInodesLow
        expr: fedfence_ledger_disk_free_inodes < 8192 or predict_linear(fedfence_ledger_disk_free_inodes[6h], 7 * 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has few free inodes, or will have none within a week. It refuses models below 1,024."

      - alert: FedfenceCertificateExpiring
        expr: fedfence_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."

      - alert: FedfenceArchiveDetached
        expr: max(fedfence_ledger_archive_attached and on (instance) fedfence_replica_leader == 1) == 0 and max(fedfence_ledger_archive_configured) == 1
        labels: {severity: critical}
        annotations:
          summary: The log archive is not attached, so acknowledged writes may be only on the replicas' disks.

      - alert: FedfenceArchiveSlow
        expr: max(avg_over_time(fedfence_ledger_archive_lag_seconds[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Records wait more than 0.5 s for the log archive.

      - alert: FedfenceArchiveFailing
        expr: fedfence_ledger_archive_failing == 1 or fedfence_ledger_archive_configured < on () group_left max(fedfence_ledger_archive_configured)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the log archive. 'fedfence status' says why."

      - alert: FedfenceArchiveUnverified
        expr: time() - max(fedfence_ledger_archive_verified_timestamp_seconds) > 35 * 86400 and max(fedfence_ledger_archive_configured) == 1
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "'fedfence archive verify' has not succeeded for 35 days, or never has."

      - alert: FedfenceWitnessHalted
        expr: max(fedfence_ledger_witness_halted_replicas) > 0
        labels: {severity: critical}
        annotations:
          summary: "The witness has seen a fork or an invalid record. 'fedfence status' names the position."

      - alert: FedfenceWitnessNotConfirming
        # In a steady stream of writes the last records are always unconfirmed, so this asks whether the count has ever fallen.
        expr: min(min_over_time(fedfence_ledger_witness_unconfirmed_records[5m])) > 0 and max(resets(fedfence_ledger_witness_unconfirmed_records[5m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No majority of the witness is cosigning, so patients see their revocations as unconfirmed.

      - alert: FedfenceWitnessReplicaInactive
        expr: min(fedfence_ledger_witness_inactive_replicas) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A replica of the witness is not cosigning. 'fedfence status' says why."

      - alert: FedfenceBackupOld
        # Each backup reports to one replica, which may restart or stop. The value is 0 before the first.
        expr: time() - max(max_over_time(fedfence_ledger_backup_timestamp_seconds[1h])) > 1800
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: No backup has completed for an hour, or none has ever.

      - alert: FedfenceAccessLogFailing
        expr: increase(fedfence_ledger_access_log_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its access log, and refuses the reads of staff."

      - alert: FedfenceSecretOutdated
        expr: fedfence_secret_generation < on (role) group_left max by (role) (fedfence_secret_generation)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the current secret of its role."
