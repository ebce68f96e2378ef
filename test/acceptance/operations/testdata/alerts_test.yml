rule_files: [../../../../deploy/prometheus/alerts.yml]
tests:
  - name: three aborts fire, and a publication ends the alert although a cut-off replica lags
    interval: 1m
    input_series:
      - {series: 'fedfence_ledger_consecutive_aborted_rounds{instance="a",study="heart"}', values: 1 2 3 0}
      - {series: 'fedfence_ledger_consecutive_aborted_rounds{instance="b",study="heart"}', values: 1 2 3 3}
      - {series: 'fedfence_ledger_consecutive_aborted_rounds{instance="a",study="sleep"}', values: 1 0 1 0}
      - {series: 'fedfence_ledger_has_quorum{instance="a"}', values: 1 1 1 1}
      - {series: 'fedfence_ledger_has_quorum{instance="b"}', values: 1 1 1 0}
    alert_rule_test:
      - {alertname: FedfenceStudyAborting, eval_time: 1m}
      - alertname: FedfenceStudyAborting
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, study: heart}
            exp_annotations: {summary: Study heart has aborted its last 3 rounds.}
      - {alertname: FedfenceStudyAborting, eval_time: 3m}

  - name: a backup counts for an hour, also after its replica restarts
    interval: 1m
    input_series:
      - {series: 'fedfence_ledger_backup_timestamp_seconds{instance="a"}', values: 0x29 1800x4 0x100}
      - {series: 'fedfence_ledger_backup_timestamp_seconds{instance="b"}', values: 0x119 7200x10}
    alert_rule_test:
      - {alertname: FedfenceBackupOld, eval_time: 89m}
      - alertname: FedfenceBackupOld
        eval_time: 92m
        exp_alerts: &backup_alerts
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No backup has completed for an hour, or none has ever."}
      - {alertname: FedfenceBackupOld, eval_time: 119m, exp_alerts: *backup_alerts}
      - {alertname: FedfenceBackupOld, eval_time: 121m}

  - name: a node with an earlier secret than its role, and a failing access log
    interval: 1m
    input_series:
      - {series: 'fedfence_secret_generation{instance="a",role="ledger"}', values: 2x10}
      - {series: 'fedfence_secret_generation{instance="b",role="ledger"}', values: 1x10}
      - {series: 'fedfence_secret_generation{instance="c",role="aggregator"}', values: 0x10}
      - {series: 'fedfence_ledger_access_log_errors_total{instance="a"}', values: 0+60x10}
      - {series: 'fedfence_ledger_access_log_errors_total{instance="b"}', values: 7x10}
    alert_rule_test:
      - alertname: FedfenceSecretOutdated
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, role: ledger}
            exp_annotations: {summary: b lacks the current secret of its role.}
      - alertname: FedfenceAccessLogFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a cannot write its access log, and refuses the reads of staff."}

  - name: lost history, a disk that is not recovered, and a failing bucket, but no short episode of them
    interval: 1m
    input_series:
      - {series: 'fedfence_ledger_lost_models{instance="a"}', values: 0 0 0 2x8 0x5}
      - {series: 'fedfence_ledger_lost_segments{instance="a"}', values: 1 0 0 1x8 0x5}
      - {series: 'fedfence_ledger_missing_models{instance="a"}', values: 0x15}
      - {series: 'fedfence_ledger_missing_segments{instance="a"}', values: 7x15}
      - {series: 'fedfence_ledger_missing_models{instance="b"}', values: 0x9 1x2 0x3}
      - {series: 'fedfence_ledger_missing_segments{instance="b"}', values: 0x15}
      - {series: 'fedfence_ledger_object_store_failing{instance="a"}', values: 1x4 0 1x10}
      - {series: 'fedfence_ledger_object_store_failing{instance="b"}', values: 0x8 1x2 0x5}
    alert_rule_test:
      - {alertname: FedfenceHistoryLost, eval_time: 1m}
      - alertname: FedfenceHistoryLost
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No replica or bucket has 3 models and segments. Run 'fedfence backup repair'."}
      - {alertname: FedfenceHistoryLost, eval_time: 13m}
      - alertname: FedfenceHistoryIncomplete
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a lacks 7 models and segments. Replace no other disk.}
      - alertname: FedfenceObjectStoreFailing
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a cannot upload or check objects, and keeps their local copies."}

  - name: a dead gateway, as the leader sees it
    interval: 1m
    input_series:
      - {series: 'fedfence_ledger_disconnected_gateways{instance="a"}', values: 0x6 1x10}
      - {series: 'fedfence_ledger_disconnected_gateways{instance="b"}', values: 2x16}
      - {series: 'fedfence_replica_leader{instance="a"}', values: 1x16}
      - {series: 'fedfence_replica_leader{instance="b"}', values: 0x16}
    alert_rule_test:
      - {alertname: FedfenceGatewayDown, eval_time: 8m}
      - alertname: FedfenceGatewayDown
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The leader has no connection with 1 gateways.}

  - name: a detachment, as the leader sees it, and a replica without an archive
    interval: 1m
    input_series:
      - {series: 'fedfence_ledger_archive_attached{instance="a"}', values: 1 1 0x12}
      - {series: 'fedfence_ledger_archive_attached{instance="b"}', values: 0 0 1x12}
      - {series: 'fedfence_ledger_archive_lag_seconds{instance="a"}', values: 0 0 60+60x12}
      - {series: 'fedfence_ledger_archive_configured{instance="a"}', values: 1x14}
      - {series: 'fedfence_ledger_archive_configured{instance="b"}', values: 0x14}
      - {series: 'fedfence_replica_leader{instance="a"}', values: 1x14}
    alert_rule_test:
      - {alertname: FedfenceArchiveDetached, eval_time: 1m}
      - alertname: FedfenceArchiveDetached
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The log archive is not attached, so acknowledged writes may be only on the replicas' disks."}
      - alertname: FedfenceArchiveSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Records wait more than 0.5 s for the log archive.}
      - alertname: FedfenceArchiveFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b cannot use the log archive. 'fedfence status' says why."}

  - name: an archive that was never verified
    interval: 4m
    input_series:
      - {series: fedfence_ledger_archive_verified_timestamp_seconds, values: -4000000x400}
      - {series: fedfence_ledger_archive_configured, values: 1x400}
    alert_rule_test:
      - {alertname: FedfenceArchiveUnverified, eval_time: 23h}
      - alertname: FedfenceArchiveUnverified
        eval_time: 25h
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "'fedfence archive verify' has not succeeded for 35 days, or never has."}

  - name: few inodes fire, and so does a trend to none, but not a stable supply
    interval: 1m
    input_series:
      - {series: 'fedfence_ledger_disk_free_inodes{instance="a"}', values: 5000x30}
      - {series: 'fedfence_ledger_disk_free_inodes{instance="b"}', values: 1000000-200x30}
      - {series: 'fedfence_ledger_disk_free_inodes{instance="c"}', values: 1000000-1x30}
      - {series: 'fedfence_ledger_disk_free_inodes{instance="d"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
    alert_rule_test:
      - alertname: FedfenceInodesLow
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has few free inodes, or will have none within a week. It refuses models below 1,024."}
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b has few free inodes, or will have none within a week. It refuses models below 1,024."}
