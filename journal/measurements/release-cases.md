# The scripts of the reported bugs, on cluster version 4

Each of 170 cases reproduced a bug of 1f132b5 or 1716145b on real processes. They are testers' scripts, and not in the repository. Models wrote, adapted and ran them.
Other work kept the load average of the 32 cores between 30 and 180. No verdict's condition was changed.

| Run | Build | Cases | Passed | Did not pass |
| --- | --- | --- | --- | --- |
| Unchanged scripts | Before the last day's fixes | 170 | 134 | 34 in their set-up, one after a removed command had failed, and `saturated-link-undetected-with-large-model` at its verdict |
| Adapted: 34 of those, 4 that had passed, and 8 cases of later bugs | `97813ce6` | 46 | 43 | `compact-rounding-shrinks-update` and `python-crash-in-container-uploads-nothing` in an incomplete adaptation, and `one-device-determines-query` at its verdict |
| The controls of those and of the other two | `97813ce6` | 45 | 42 | `python-crash-in-container-uploads-nothing` and `restored-node-opens-old-data` in an incomplete adaptation, and `round-trip-difference-read-as-congestion` at its verdict |
| All, adapted | `9e85f683` with the fix below | 170 | 169 | `compact-rounding-shrinks-update` at its verdict |

Three adapted cases have no control. With their adaptations completed, `python-crash-in-container-uploads-nothing` and `restored-node-opens-old-data` passed, and so did their controls.
`private-margin-undercoverage` also stopped once in its set-up, because a result has the estimated count even for a reviewer.
The adapted cases were not run against the releases that had their bugs, so they are not shown to still detect them.

## Failed verdicts

| Case | Runs | Cause |
| --- | --- | --- |
| `saturated-link-undetected-with-large-model` | [Below](#the-saturated-link) | [A probe ended the cohort limit](../bugs/probe-with-fewer-updates-ends-cohort-limit.md). Fixed. |
| `compact-rounding-shrinks-update` | 2 of 6 failed | [The estimated count scales the step](../bugs/count-estimate-scales-step.md). Open. The rounding that the case tests shrank no update. |
| `one-device-determines-query`, a later bug | 1 of 1 failed | Its two [open parts](../bugs/one-device-determines-query.md): a false record count, and a loss without a range. |
| The control of `round-trip-difference-read-as-congestion` | 1 of 2 failed | At a load average above 130 the aggregator reported a saturated CPU and link, and selected 322 of 600 devices. At 30 to 85 it selected 603. The case itself passed twice. |

## The saturated link

Each cell lists runs of 12 rounds. The case requires that 4 of the last 6 publish.

| Build | Downloads per capacity | Published of the last 6 | Accepted updates in 12 rounds |
| --- | --- | --- | --- |
| 1716145b | 2 | 5, 5, 5 | 302, 180, 242 |
| Before the last day's fixes | 2 | **3** | 279 |
| `97813ce6` | 2 | 4, 6, 5 | 245, 252, 220 |
| With the fix | 2 | 6, 4, 6, 6 | 250, 267, 325, 335 |
| `97813ce6` | 3 | 5, 4, 5 | 201, 187, 171 |
| With the fix | 3 | 6, 5, 5 | 230, 190, 226 |

The failed verdict did not repeat, but its cause did: at twice the capacity, a probe with far fewer updates ended the limit in 5 of the 6 reruns without the fix, on both builds, and in none with it.
At three times the capacity one probe with 24 updates, after a limited round with 21, ended it as designed. The runs are too few to show a gain in published rounds.

## Adaptations

| Cases | Changed interface | Adaptation |
| --- | --- | --- |
| 23 with Python devices | `wrap_client` is removed | One function builds a `Participant` with empty fields. `python-float32-boundary` and `python-censored-value-counted-missing` had taken the removal's error for a refusal of their input, and passed without testing anything. |
| `wrap-client-ignores-criteria-and-columns` | The same | `read_field` returns the table that the client held. |
| `backup-extend-stale-tail`, `-symlinked-models`, `-archived-models-lost`, `backup-blocked-by-lost-model` | `backup extend` is removed | The same survivors are sources of `restore`, whose output has the count of lost models. The last has `--accept-damage`. |
| `backup-extend-bucket-error-marks-lost` | The same | The first `restore` failed at the injected 503, and its repetition lost no model. |
| `backup-extend-drops-retired-keys` | The same, and an encrypted backup has no `manifest.json` | It verifies with the restored cluster's `cluster.json`. |
| `portal-nothing-trains-with-lost-code`, `portal-revocation-dropped-after-restore`, `restore-reuses-study-id-in-spent-file`, `restore-new-device-exceeds-budget`, `restore-keeps-credential-registry` | After an incomplete log, grants and studies wait | `restore --confirm-incomplete`, `patient reapply --no-changes`, and `study reinstate` for a restored study. |
| `restore-forks-version-chain`, `verify-skips-restore-receipt`, `restored-node-opens-old-data` | Without a confirmation, `restore` only rehearses | `--confirm-incomplete`, and `--root` for a second restore. `backup-mount-point` still tests a rehearsal. |
| `verify-rejects-unpaid-study`, `statement-includes-versions-after-its-end`, `audit-later-page-current-key`, `distant-majority-stops-training`, `postponed-study-stale-bookings`, `start-time-overflow-aggregator-panic`, `slow-uploads-hold-upload-budget`, `rotation-splits-ticket-key` | `/v2/check-in` is removed | Their client sends `/v3/session`, written from the protocol page. |
| `private-margin-undercoverage`, `compact-rounding-shrinks-update` | A private study withholds counts | They read exact counts as a reviewer, with `model get` and `study show`. |
| `round-trip-difference-read-as-congestion` | `init` beyond loopback needs a decision on the archive | `--no-archive`. |
| `zero-updates-inflate-clip-norm` | A study with mostly zeros pauses | The script resumes it. It paused once in one of two runs. |
| `go-delta-loses-small-variance` | A `Delta` that loses a statistic is refused | The device returns `Parameters`. That removes the trigger, so the run checks only the upgrade step. Unchanged, it published no version 2. |

An earlier run, before `8237e509`, passed 147 unchanged scripts, and the other 23 after an adaptation.

## Checks across clients and releases

Each ran once at `97813ce6`, except Firefox and WebKit, which ran on the last build above. All passed.

| Property | Tests | Extent |
| --- | --- | --- |
| Go and Python agree on generated tables and criteria | `test_generated_tables_are_read_as_in_go` | 3,000 seeded tables of 30 rows: eligibility, statistics and narrowing. |
| One suite of crashes, restores and reorderings holds for all clients | `TestScenarios`, `test_scenario`, `TestDecisionScenarios` | Go and Python have 70 scenarios, 20 of them generated. The portal has 41, 10 of them generated, because it is never a linked device. |
| A removed device does not return through a second browser | `TestRemovedDeviceIsNotOfferedByAnotherBrowserThatLinkedIt`, `TestPendingGrantOfAnotherBrowserCannotNameRemovedDevice`, `TestRemovalEndsMandatesThatTheBrowserHasNotSeenAndOffersThemAgain` | Two browsers each, in Chromium, Firefox and WebKit. |
| The data and backups of 116244a, 1f132b5 and 1716145b open and restore | `TestReleased…`, `TestVersion2…`, `TestVersion3…` in `test/compatibility` | 11 tests: documents, node directories, buckets and backups. |
| The demo trains on the MIT-BIH beats | `fedfence demo --train-data … --test-data …` | 89 s, an F1 of class V of 0.890 at version 35, and no violation in 71 versions. |
