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

The four edits that real processes miss were repeated at `0e5c89a`. Each still fails tests that CI runs:

| Without | Fails |
| --- | --- |
| The log's fsync | `TestCrashLosesNoAcknowledgedRecord`, `TestWritesResumeAfterCrashOfAll` |
| A model's fsync | `TestStagedModelsSurvivePowerLoss` |
| The freshness bound | `TestFreshnessNeedsAReachedReadAndCountsFromItsRequest`, `TestAggregatorIsCutOffForMinutes` |
| The hold, in the coordinator or in the leader | `TestHoldEndsStarvationAndDelaysOnlyTheAcknowledgement` |

## The mechanisms of cluster version 2

90 more mechanisms were removed in turn with `go test -overlay`, at commits from `d3f594c` to `df7ea18`. Each edit makes one condition constant, or deletes
one statement. The nearest package's tests ran first, and if they passed, the related acceptance tests. The tables name one test that failed.
Without an edit, those packages pass. A "rule" is one of [the promise check](promise-check.md), whose short run without faults was tried for 13 of the edits.

- **Four mechanisms had no test that failed:** the owner of a query, queries without signed terms, the position in a device revocation, and a leader's repeated rejection. Each has one now.
- **One mechanism was missing:** the whole weight of an omitted update above the cap.
- **No test of the coordinator needs the noise.** The promise check's test does.
- The promise check's short run missed the query's owner, which it draws about once in 8 s.
- Not removed: the limits on load and memory, `member safe-to-stop`, and the mechanisms of the portal and the Python client.

| Replicas | Fails without it |
| --- | --- |
| No change lowers the quorum below a majority | `TestCopiedReplicaBesideLearnerDoesNotLowerQuorum` |
| A gateway is never promoted | `TestGatewaysServeAndNeverVote` |
| A learner needs the head models to vote | `TestDamagedReplicaRejoinsUnderNewRaftID` |
| Voters get the entries that only a learner has | `TestLearnerSuppliesEntriesThatTheVotersLack`, by its timeout |
| An empty voter keeps its ID only beside a complete log | `TestEmptyMajorityNeverStartsNewHistory` |
| Halt at another Merkle root | `TestReplicaWithDifferentRecordsHaltsAndRejoins` |
| The cluster version waits for every member | `TestClusterVersionRisesOnceEveryMemberSupportsIt` |
| An older build cannot join | `TestClusterVersionRisesOnceEveryMemberSupportsIt` |
| A command needs its cluster version | `TestClosureNeedsClusterVersion2AndRejectsOnlyGrants` |
| Halt at an unknown field | `TestUnknownCommandOrVersionHaltsAndChangesNothing` |
| A leader repeats a rejection | `TestLeaderRepeatsARejectionThatItsSenderHasNotSettled` (new) |
| A grant's rejection is final | `TestNoHistoryExceedsASignedBudget` |
| A study call's rejection is final | `TestRejectedReviewStaysRejected` |

| Terms, review and privacy | Fails without it |
| --- | --- |
| A grant signs the current terms | `TestNoHistoryExceedsASignedBudget` |
| Format 1 ends with the first new signatures | `TestUpgradedLedgerAgreesWithNaiveReplay` |
| A wider amendment needs new signatures | `TestNoHistoryExceedsASignedBudget` |
| A narrowing revives no mandate | `TestNoHistoryExceedsASignedBudget` |
| An approval names the pending terms | `TestRejectedReviewStaysRejected` |
| A suspension aborts the open round | `TestNoHistoryExceedsASignedBudget` |
| No amendment adds or removes privacy | `TestEachRejectionOfSignedTermsNamesItsCause` |
| Private weights are 1 | `TestAmendedConfigNeedsItsReviewAndSparesTheOpenRound` |
| `Publish` checks the privacy budget | `TestFenceChecksTheBudgetOfAMandateThatWasNotRetired` |
| A regrant keeps `spent` | `TestRollbacksKeepTotalsThroughArchivalRestartAndReplay` |
| `Publish` declares the round's charge | `TestEachRejectionOfSignedTermsNamesItsCause` |
| The coordinator adds noise | rule `P6/noise-scale` |
| The device refuses wider terms | `TestDeviceReadsNothingUnderTermsWiderThanTheSignedOnes` |
| The device refuses another charge | `TestDeviceReadsNothingUnderTermsWiderThanTheSignedOnes` |
| The device counts its budget | `TestOnlyPublishedUploadsSpendTheBudget` |
| That count survives a restore | `TestSpentBudgetSurvivesARestartAndARestore` |
| Eligibility is evaluated once | `TestEligibilityPrecedesTheCheckInAndIsEvaluatedOncePerGrant` |

| Study management | Fails without it |
| --- | --- |
| An approval names the pending configuration | `TestAmendedConfigNeedsItsReviewAndSparesTheOpenRound`; rule `review/approves-pending-config` |
| An open round keeps its configuration | `TestAmendedConfigNeedsItsReviewAndSparesTheOpenRound`; rule `P6/bit-exact` |
| A round opens only if it can be paid | `TestNoRoundOpensThatTheBudgetCannotPay`; rule `compensation/round-is-payable` |
| `Publish` checks the compensation budget | `TestNoRoundOpensThatTheBudgetCannotPay` |
| `Publish` checks exclusions | `TestExclusionFencesTheOpenRoundAndEveryLaterGrant` |
| Exclusions survive a restart | `TestExclusionFencesTheOpenRoundAndEveryLaterGrant` |
| Only the owner excludes | `TestRollbackAbortsTheOpenRoundAndExtendsTheChain` |
| A rollback aborts the open round | `TestRollbackAbortsTheOpenRoundAndExtendsTheChain`; rule `linearizable/rounds` |
| A rollback stores `spent` | `TestRollbacksKeepTotalsThroughArchivalRestartAndReplay` |
| No rollback during a suspension | `TestRollbackAbortsTheOpenRoundAndExtendsTheChain` |
| `Publish` names the round's query | `TestQueryTakesExactlyTheNextRound` |
| Only the owner queries | `TestQueryNeedsTheOwnerAndSignedTerms` (new) |
| No query without signed terms | `TestQueryNeedsTheOwnerAndSignedTerms` (new) |

| Sums and cohorts | Fails without it |
| --- | --- |
| `Publish` declares its scale | `TestEachRejectionOfSignedTermsNamesItsCause` |
| Weights are capped | `TestChooseWeightCap` |
| A full sum loses an omitted update's whole weight | `TestRandomFaultsWithSkewedWeights` (new) |
| A difference has the capped weight | `TestRandomFaultsWithSkewedWeights` (new) |
| A new cap after a rejected attempt discards earlier sums | `TestRandomFaultsWithSkewedWeights` (new) |
| Outlying statistics are left out | `TestOutlierIsBothUnusualAndInfluential` |
| Revoked updates do not decide the outliers | `TestExcludedUpdatesDoNotDecideTheOutliers` |
| At most 101% of a cohort | `TestManifestNeverExceedsTheCohortByMoreThanOnePercent` |
| A returned block of quota is void | `TestBlockThatArrivesAfterItsReturnIsVoid` |
| No selection before the appointment | `TestNothingAdvancesAnAppointment`; rule `appointments/not-early` |
| Aggregators exchange bookings | `TestAggregatorLearnsTheLimitsBeforeItsFirstSelection`; rule `appointments/not-early` |
| An appointment's proof has a MAC | `TestProofRestoresOnlyItsOwnAppointment` |
| A proof names its patient | `TestProofRestoresOnlyItsOwnAppointment` |

| Keys, credentials and nodes | Fails without it |
| --- | --- |
| A rotation ends recovery codes | `TestInvitationForLostPhoneDisablesKeysAndEarlierCodesAtOnce`; rule `keys/authorized-signer` |
| A replaced key reads no audit | `TestAuditIsRefusedIfKeyIsRotatedAfterAuthorization` |
| A device revocation needs a named device | `TestLinkedDeviceEndsOnlyMandatesThatNameIt`; rule `keys/device-revocation` |
| It ends only the grant that it names | `TestDeviceRevocationOfASupersededGrantEndsNoLaterMandate` (new); rule `keys/device-revocation` |
| A closed account grants nothing | `TestClosureNeedsClusterVersion2AndRejectsOnlyGrants`; rule `closure/no-grant` |
| Closures survive a restart | `TestClosedAccountGrantsNothingAndKeepsItsHistory` |
| No round without the owner's credential | `TestRevocationByNameCoversUnknownCertificates` |
| Apply checks the credential | `TestRevocationByNameCoversUnknownCertificates` |
| A revocation ends open streams | `TestRevokedCredentialIsRefusedOnOpenConnectionsAndAfterARestart`, by its timeout |
| `GetModel` needs a majority | `TestReplicaWithoutAMajorityServesNoModelToAClient` |
| No record of a revoked node | `TestRevokedNodeNeitherCoordinatesNorGetsALaterSecret` |
| No secret for a revoked node | `TestRevokedNodeNeitherCoordinatesNorGetsALaterSecret` |
| A rotation needs the authority's signature | `TestOperatorCredentialAloneRotatesNothing` |
| Nodes refuse a revoked peer | `TestRevokedNodeIsRefusedInBothDirectionsAndAfterARestart` |
| No resumption with a certificate | `TestTicketKeyAloneGivesNoRole` |
| Clients refuse a revoked node | `TestClientRefusesARevokedNodeUnderAnyNameAndAfterARestart` |
| Clients verify a node's revocation | `TestClientRefusesARevokedNodeUnderAnyNameAndAfterARestart` |
| A staff read is logged before its response | `TestAccessLogNamesEachReaderAcrossNodes` |
| It is refused if that fails | `TestFailingAccessLogRefusesStaffButNotPatients` |
| Operators get no patient IDs | `TestAccessLogNamesEachReaderAcrossNodes`; rule `access-log/operator-gets-no-patient` |

| History | Fails without it |
| --- | --- |
| Segment reads are verified | `TestEveryCorruptionIsDetectedAndRepaired` |
| A local segment is deleted only after its upload | `TestLocalCopyIsDeletedOnlyAfterVerification` |
| Model files are deleted only after a flush | `TestArchivingLosesNoModelInACrashAtAnyWrite` |
| The same, after reading the segment | `TestFilesOutliveAReferenceToAMissingSegment` |
| A derived model's hash is checked | `TestDerivationIsRefusedUnlessItDefinesACandidate` |
| A derivation stays until its model is stored | `TestPublishedDerivationSurvivesACrashAndLeavesOnlyItsModel` |
| A rollback's repair fetches its source | `TestRollbackToAnEvictedSegmentAsksForThatSegment` |

| `verify` | Fails without it |
| --- | --- |
| Unsigned terms | `TestReplayNamesViolationsOfTermsReviewAndBudgets` |
| Exceeded privacy budget | `TestReplayNamesViolationsOfTermsReviewAndBudgets` |
| Excluded patient | `TestReplayNamesViolationsOfConfigRollbackAndExclusion` |
| Unauthorized signer | `TestReplayAcceptsOnlyAuthorizedKeysAndGrantedDevices` |
| Rollback to another model | `TestReplayNamesViolationsOfConfigRollbackAndExclusion` |
| Retired checkpoint key | `TestReceiptsVerifyAcrossRotationsWithEitherClusterFile` |
| Uncertified checkpoint key | `TestOnlyTheClustersAuthorityCertifiesALaterKey` |

## The mechanisms of cluster version 3

21 mechanisms were removed from one build, in which an environment variable selects the edits. Six ran together in one promise check, and each failed a rule of its own.
Six failed none of the tests that were tried, and are marked. No test had applied a study's commands at cluster version 2, at which a mixed cluster runs.

| Mechanism | Fails without it |
| --- | --- |
| The range of rejected grants beyond 64 | `TestRejectedGrantsAreBoundedAndStayRejected`; rule `P1/rejected-is-absent` |
| The bounds on rejected commands, and on unapproved studies | `TestRejectedCallsAreBoundedAndStayRejected`, `TestUnapprovedStudiesOfOneOwnerAreBounded` |
| The quota of commands | `TestCommandsAreChargedBeforeTheyAreProposed` |
| The disk reserve | `TestOnlyConsentWritesAndRevocationsOfAccessUseTheDiskReserve` |
| A write waits for a majority | `TestWriteWithWaitHeaderOutlastsAnOutage` |
| The shared read barrier | `TestReadsShareOnlyABarrierThatBeginsAfterThem`; rule `linearizable/audit`, 55 of 891 |
| Counts are withheld | Rule `P8/no-exact-count`, 353 of 372 |
| The estimate is the divisor | Rule `P6/noise-scale`, 19 of 41 |
| The estimate has noise | `TestAllEstimatesTogetherHideOnePatient` |
| The learning rate decays | Rule `P6/bit-exact`, 19 of 151 |
| An aborted initial query repeats | `TestInitialQueryRepeatsUntilItIsPublished` |
| Fair admission | Rule `appointments/lead`, 13 of 279 |
| A token is checked | `TestTokenWorksOnlyForItsKey` |
| Objects are encrypted | `TestObjectsAreEncryptedVerifiedAndReplaced` |
| The range, the bound on unapproved studies and estimates wait for cluster version 3 | **None of the three.** Now `TestNoLaterRuleOrTableIsUsedAtClusterVersion2` |
| The ledger takes an exclusion only from a reviewer | **None.** Now `TestExclusionByTheOwnerIsRejectedAfterClusterVersion2` |
| A session checks freshness again after it waits | **None.** Now `TestSessionIsRefusedIfTheViewBecomesStaleWhileItWaitsForQuota` |
| `status` fails while a voter lacks models | **None:** `TestWipesThatWaitForStatusLoseNothing` asked while the replica was a learner. It now waits for the vote. |

Not tried: the pacing of handshakes, Raft's timeouts on a congested link, the lanes, the repair of lost history, and a device's files.

## Fixes without a file in `bugs/`

Each [bug's file](../bugs) says whether its test fails without the fix. These fixes of the two reviews of `1f132b5` have no such file. Each was undone with `go test -overlay`, or in a copy of the Python package or the alerts, at `ae4f5aa` or `70e6f11`.

| Fix | Fails without it |
| --- | --- |
| A command rewrites only the parts of a study that it changes | `TestStudyCommandsWriteOnlyThePartsThatTheyReplace` |
| A read has one snapshot, and its failure stops nothing | `TestReceiptsDuringAmendmentsSucceed`, `TestFailedReadStopsNoRevocation` |
| Raft's timeouts grow on a congested link | `TestCongestedLinksKeepTheirLeader` |
| Handshakes are paced on a congested link | `TestCongestedLinkKeepsAFullPendingQueueAndFreesAbandonedConnections` |
| A revocation in the portal fetches no list of studies | `TestRevocationFetchesNoListOfStudiesAndNoKnownTerms` |
| A write's backoff ends at 2 s, not 32 s | `TestOldWriteRetriesEveryOneToTwoSeconds` |
| The least replicated history is fetched first | `TestLeastReplicatedSegmentsAreFetchedFirst` |
| A deleted object is reported as lost | `TestLostObjectsAreReportedAndRepairedFromABackup` |
| The scrub reads only an object's header | `TestObjectsAreEncryptedVerifiedAndReplaced` |
| One failing object ends no upload pass | `TestOneFailingObjectBlocksNoOtherUpload` |
| Alerts for failing uploads and a dead gateway | `TestAlertRulesPassTheirUnitTests`, for each |
| The checker follows a clock step, and a failed run keeps its history | `TestClockStepNeitherCausesNorHidesAViolation`, `TestFailedRunKeepsItsHistoryAndLogs` |
| No automatic approval outside a loopback cluster | `TestStudyIsNeverApprovedAutomaticallyOutsideALoopbackCluster` |
| The gradient bound and the minimum count follow from the noise | `TestDefaultPrivateModelMatchesThePooledFit`, `TestDefaultMinimumOfContributorsFollowsFromTheNoise` |
| An evaluation reports clamping, and its figures agree | `TestEvaluationReportsTheClampedShare`, `TestNoisyFiguresOfAClassifierAgreeAndCoverThePooledOnes` |
| Training leaves the cost of a query | `TestTrainingLeavesTheCostOfAQuery` |
| Spent budgets stop training rounds | `TestStudyWithSpentBudgetsOpensOnlyQueriesUntilAPatientJoins`, by its timeout |
| A result of Flower's `to_client()` trains | `test_result_of_to_client_trains` |
| A `fit` that holds the GIL gives zeros | `test_fit_that_holds_the_gil_past_the_deadline_gives_zeros` |
| A second browser selects no removed device, and shows the checksum | `TestRemovedDeviceIsNotSelectedInAnotherBrowser`, for each |
| A recovery code is not sent as an enrollment code | `TestRecoveryCodeInEnrollmentFieldIsNeverSent`, `TestNoPartOfARecoveryCodeIsSentAsAnEnrollmentCode` |
