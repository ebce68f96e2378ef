# Following the manual as a new user

A checker who wrote none of the code followed the README, the examples and the pages, from a clean clone and a release archive, as a researcher
with only her own credential, a patient in Chromium at 390 px, and an operator. The table was synthetic, with the columns of the heart disease data.
A cluster that 116244a had created was upgraded too. No command or flag of that release is gone, nor any function of `client` or `protocol`.

Not run: the systemd units (only `systemd-analyze verify` and `systemd-sysusers`), nginx, an object store, `bench` on several machines, other browsers,
and Flower itself. The PyTorch client had Flower's `fit` and `evaluate`.

## Faults

| Found | Fix | Test |
| --- | --- | --- |
| Statistics of a paused study reached as few as 594 of 862 online devices, with 920 mandates and a cohort of 900. Idle devices returned within 4 ms per patient, which exceeded the round. | They return within three quarters of a round if all fit in the cohort. With a cohort of 1,000, seven of seven queries reached 862. With 900, the first version of the fix reached 853 to 862. | `TestCohortOfAPausedStudyReturnsWithinTheRoundOfAQuery` |
| In a pause, waiting devices of `fleet` held all of its connections. With 50,000 devices, the next six rounds had 133 to 2,265 of 3,000, in three runs. | They release them. One run then had full cohorts. | `TestDeviceOfAPausedStudyHoldsNoConnectionWhileItWaits` |
| One wrong cell on one device set a running variance to 10¹⁰. | [Outliers are left out](../decisions/clipping.md#one-devices-statistics). | `TestOneDeviceCannotCorruptTheStatisticsOfAModel` |
| A device held rows out by line number, so a new export moved trained rows into the evaluation. The manual said "only append". | By a hash of the values and the patient. | `TestRowsStayHeldOutWhenNewerOnesPrecedeThem` |
| Without `version_limit`, training could spend all of a private study's budget before its holdout was evaluated. | That limit defaults to one contribution less. | `TestPrivateStudyWithAHoldoutKeepsAContributionForItsEvaluation` |
| `restore` called an intact model corrupt after a rollback, and did not ask to repeat account closures. | Both messages. | `TestRollbackWithoutALocalSourceLogsNoCorruption` |
| The archive lacked the Python library and the schema, which its manual names. | It has them. | `.ci/check-release` |
| A missing default credential, and a query in an old study, gave no usable remedy. The dashboard cut off its last column. | Messages, and the width. | `TestUsageErrorsNameTheCause`, for the first |

The first fix of the idle devices drew delays from the upper half of the interval, to save check-ins. The 50,000 devices then aborted six rounds,
which was first blamed on that choice alone, and then on the aggregators' forecast. The fleet's count of descriptors showed the second fault.
It was present when 594 was measured, so that figure may be due to both.

## Limits that stay

| Limit | Why |
| --- | --- |
| With `privacy: none`, two sums of ages around one exclusion differed by 64, that patient's age. | Any absent device gives the same pair, so reviewing exclusions would only delay the removal of a faulty one. It is not the default, and patients sign a statement of it. |
| Without privacy, a device can report false sums to a query. | A bound would break the equality with pooled data. |
| Nothing tells a researcher which mandate misbehaves. | Rounds report counts. A figure per mandate would bypass a private study's noise. |
| `study amend` refuses a file that still says `paused: true`. | The message names the fix, and ignoring the key would mislead whoever sets it to pause. |
| A reader who makes 1.4 million reads displaces their role's entries in a node's access log. | The disk must stay bounded. `access-log` then warns. |

Without privacy, the count and the two means that were compared equalled the pooled ones. Of 88 variants of a study file and a patient list, none was misread, except that a row of units became an invitation.

## Times

One run each, on a shared machine. Small is 920 patients and 4,000 to 9,000 records. Large is 50,000 patients with 500,000 rows, and 100,000 records, on 6 cores.

| Command | Small | Large |
| --- | --- | --- |
| `study statistics`, beyond its round | 0.1 s | 0.2 s |
| `study create`, `show`, `amend`, `rollback`, `exclude` (1 and 1,000), `model get`, `patient close`, `access-log` | 0.04 to 0.11 s | 0.04 to 0.07 s |
| `patient invite-all` (3 and 100,000 rows) | 0.05 s | 1.6 s |
| `node revoke`, a replica | 0.14 s | 0.08 s |
| `ledger export`, `verify`, `statement --export` | 0.29, 0.07, 0.06 s | 0.37, 0.81, 0.85 s |
| `backup`, `backup verify`, `backup extend`, `restore` | 0.25, 0.04, 0.26, 1.5 s | 0.51, 0.18, 0.42, 2.1 s |

The demo took 78 s.
