# Mutation check

## Problem

Passing tests say nothing about a mechanism that no test needs. So each safety mechanism was removed
in turn from commit `0e4045e`, and these were run:

    go test ./internal/{simulation,ledger,view,aggregator,modelstore,ledgerapi,replica/...}
    go test ./internal/acceptance -run 'BenchSurvives|Rollback'

Without an edit, both commands pass. Each edit was run once, and each makes tests fail.

## Edits

| Mechanism | File under `internal/` | Before | After |
| --- | --- | --- | --- |
| `Publish` check | `ledger/check.go`, `checkPublish` | `!uncovered.IsEmpty()` | `false` |
| Epoch | `ledger/check.go`, `checkEpoch` and `checkCoordinator` | `study.Epoch != epoch`, `.Coordinator != actor` | `false`, both |
| Freshness bound | `view/freshness.go`, `GetTime` | `&& now.Sub(v.confirmedAt) < FreshnessBound` | deleted |
| Log fsync | `replica/raftlog/log.go`, `writeRecord` | `l.file.SyncData()` | `error(nil)` |
| Model fsync | `modelstore/files.go`, `writeAndSync` | `file.SyncData()` | `nil` |
| Recovery check | `replica/core/cold_start.go`, `evaluateColdStart` | `case result.isComplete:` | `case true:`, which skips all evidence of a rollback |
| Subtraction | `aggregator/round.go`, `subtractUpdate` | `sum.AddUpdate(r.payload, -int64(retained.weight))` | deleted |
| Hold | `coordinator/publication.go`, `requestHold` | the body | `return nil` |

## Tests that fail

"Seeds" counts the failing seeds of both `TestRandomFaults`, of 60. "Real processes" is
`TestBenchSurvivesEveryFaultActionAndIsCheckedAgainOffline` unless another test is named.

| Mechanism | Seeds | Scripted tests | Real processes |
| --- | --- | --- | --- |
| `Publish` check | 31 | `TestLedgerAgreesWithNaiveReplay`, `TestEachRejectionNamesItsCauseAndChangesNothing`, `TestRevocationBeforePublishRejectsCandidateThatStaysUnreadable`, `TestCoordinatorFailsAtEachStep`, `TestHoldEndsStarvationAndDelaysOnlyTheAcknowledgement`, `TestAggregatorRestartsBetweenCollectionAndCorrection` | "version 5 of study 1 ... includes mandate 79, which was revoked or superseded" |
| Epoch | 19 | `TestOnlyTheCurrentEpochPublishes`, `TestCoordinatorFailsAtEachStep`, 11 other scenarios, `TestLedgerAgreesWithNaiveReplay`, `TestEachRejectionNamesItsCauseAndChangesNothing`, `TestRejectedHoldDelaysNothing` | "record at position 1459 has epoch 1, but study 2 has epoch 2" |
| Freshness bound | 12 | `TestAggregatorIsCutOffForMinutes`, `TestOneWayPartitionOfCoordinatorCostsNoRevocation`, `TestConsentStreamResumesAcrossCompaction`, `TestFreshnessNeedsAReachedReadAndCountsFromItsRequest`, `TestUploadIsRefusedOnceItCannotCount` | Passes |
| Log fsync | 36 | `TestCrashLosesNoAcknowledgedRecord`, `TestWritesResumeAfterCrashOfAll`, `TestWritesResumeAfterCrashOfMajority`, `TestFailedSyncStopsReplica`, and 6 others | Passes |
| Model fsync | 20 | `TestStagedModelsSurvivePowerLoss`, 5 other tests of the model store, `TestAssignmentsSurviveRestartOfAllServers` | Passes |
| Recovery check | 0 | `TestRolledBackReplicaDoesNotLoseWrite`, `TestTwoRolledBackReplicasOfFiveDoNotLoseWrite`, `TestDamagedReplicaRejoinsUnderNewRaftID` | `TestRevocationSurvivesRollbackOfItsOnlyRunningHolder`: "B and C answered without the revocation" |
| Subtraction | 40 | `TestShareEqualsSummingAfresh`, and 17 scenarios | "version 1 of study 1 differs from the aggregate of its manifest in 64 of 64 checked coordinates" |
| Hold | 0 | `TestHoldEndsStarvationAndDelaysOnlyTheAcknowledgement`, `TestCoordinatorFailsAtEachStep`, `TestAggregatorRestartsBetweenCollectionAndCorrection` | Passes |

## What it showed

- **The quick seeds do not exercise the recovery check.** Only the scripted tests catch its removal, so they must stay.
- **SIGKILL cannot test fsync**, because the page cache survives it. Only the simulated disks, which drop unsynced writes, catch its removal here.
- **The short benchmark misses the freshness bound.** Its only partition lasts 3 s, which leaves 1 s beyond the bound.
- **The hold is not a safety mechanism**, as designed. Without it no safety check fails. The first of its three tests counts
  publication attempts, and the other two wait for a hold that never comes.
- **One test hid the others.** In the first run without the freshness bound, a scenario dereferenced a missing refusal, and
  the panic ended its package. It now fails an assertion, and the table has the second run.
