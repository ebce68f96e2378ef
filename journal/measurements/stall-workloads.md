# Workloads and cases after the fixes of stalls

A model ran these on one machine of 32 cores without steal time. Tests and testers used its other cores and its disk. Every run is listed.

## Workloads

Only the seeds differ from the files in `workloads/`, which are sized for 32 cores. No run that reached its check had a violation.

| Workload | Seed | Build | Cores | Rounds on time | Publish p99, ms | Revocation p99, ms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `aggregator_loss.json` | 9101 | `afa12db9` | 12 | 100% | 49 | 20 | Pass |
| | 9102 | `8496565a` | 10 | 100% | 30 | **55** | **Failed:** the limit is 50 |
| `three_sites.json` | 9101 | `afa12db9` | 12 | 99.7% | 423 | 166 | Pass |
| | 9102 | `8496565a` | 10 | 100% | 400 | 183 | Pass |
| `distant_site.json` | 9101 | `afa12db9` | 12 | | | | **Failed** before its check |
| | 9101 | `871cbd74` | 10 | 99.0% | 1,556 | 422 | Pass |
| | 9102 | `8496565a` | 10 | 97.9% | 2,181 | 421 | Pass |
| `many_versions.json` | 9101 | `afa12db9` | 12 | | | | Interrupted after its start, to free the cores |
| | 9101 | `871cbd74` | 10 | 100% | 29 | 21 | Pass |
| `faults.json` | 9101 | `871cbd74` | 10 | 97.1% | 41 | 26 | Pass |

In the failed `distant_site.json`, commits slowed from 500 ms to their timeout just after the timed phase, and the studies could not be paused within 30 s.
A minute later the machine had a load average of 727, and its tasks had waited for the disk during 42% of that minute. That is the probable cause, and is not proven.

## Cases

The 71 cases of losses, wrong answers and stalls in 1716145b, without those of overload, ran once at `8496565a`, with the [adapted set-ups](release-cases.md#adaptations). Their controls were not rerun. 66 passed.

| Case | Result |
| --- | --- |
| `wipe-after-vote-loses-old-models`, `one-device-determines-query` | Failed. Both are [known issues](../../docs/known-issues.md). |
| `killed-backup-leaks-temporary-models`, `backup-succeeds-with-corrupt-files` | Stopped in their set-up, which this copy had not adapted to the encrypted backup. |
| `replica-that-cannot-send-never-answers-writes` | Its last probe timed out, which is [fixed since](../bugs/readiness-outlasts-probe-timeout.md). |
