# The scripts of the reported bugs, on cluster version 4

Each of 170 cases reproduced a bug of 1f132b5 or 1716145b on real processes. They are testers' scripts, and not in the repository. Models wrote, adapted and ran them.

| Run | Cases | Passed | Failed |
| --- | --- | --- | --- |
| Unchanged scripts, on a build from before `8237e509` | 170 | 147 | 23: 22 in their set-up, and one at its verdict, after a removed command had failed |
| Those 23 with an adapted set-up, at `8237e509`, three at a time | 23 | 23 | 0 |

Each was run once, on a machine that other work loaded. No verdict's condition was changed, and no case showed a failure of the product. The adapted cases were not run against an earlier release, so they are not shown to still detect their bugs.

## Adaptations

| Cases | Changed interface | Adaptation |
| --- | --- | --- |
| `backup-extend-stale-tail`, `-symlinked-models`, `-archived-models-lost`, `backup-blocked-by-lost-model` | `backup extend` is removed | The same survivors are sources of `restore`, whose output has the count of lost models. |
| `backup-extend-bucket-error-marks-lost` | The same | The first `restore` failed at the injected 503, and its repetition lost no model. |
| `backup-extend-drops-retired-keys` | The same, and an encrypted backup has no `manifest.json` | It verifies with the restored cluster's `cluster.json`. |
| `portal-nothing-trains-with-lost-code`, `portal-revocation-dropped-after-restore`, `restore-reuses-study-id-in-spent-file`, `restore-new-device-exceeds-budget`, `restore-keeps-credential-registry` | After an incomplete log, grants and studies wait | `restore --confirm-incomplete`, `patient reapply --no-changes`, and `study reinstate` for a restored study. |
| `verify-rejects-unpaid-study`, `statement-includes-versions-after-its-end`, `audit-later-page-current-key`, `distant-majority-stops-training`, `postponed-study-stale-bookings`, `start-time-overflow-aggregator-panic`, `slow-uploads-hold-upload-budget`, `rotation-splits-ticket-key` | `/v2/check-in` is removed | Their client sends `/v3/session`, written from the protocol page. |
| `round-trip-difference-read-as-congestion` | `init` beyond loopback needs a decision on the archive | `--no-archive`. |
| `zero-updates-inflate-clip-norm` | A study with mostly zeros pauses | The script resumes it. It paused once, at version 2. |
| `go-delta-loses-small-variance` | A `Delta` that loses a statistic is refused | The device returns `Parameters`. That removes the trigger, so the run checks only the upgrade step. Unchanged, it published no version 2. |
| `list-rounds-exceeds-response-limit` | None: 516 of its 640 queries fitted in 150 s under load | The set-up may take 450 s. It took 76 s, which is within the original limit. |

The changelog names each of these changes with its upgrade step. It lacked two before this run: the backup's manifest and the pause.

Without a confirmation `restore` now only rehearses, so any unchanged case that restores has tested a rehearsal.
