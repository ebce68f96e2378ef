# Remainders that release 1716145b admitted

The journal and the manual of 1716145b admitted 116 remainders and limits that its known issues omitted. This review judges each on cluster version 4.
The reviewers are models. They wrote none of the code, except that the second made four fixes of wrong answers, which no tester has checked.

| Class | Fixed | Bug | Cannot be fixed | Outside the model | Not reproduced |
| --- | --- | --- | --- | --- | --- |
| Loss | 9 | 6 | 4 | 2 | 1 |
| Wrong answer | 17 | 3 | 5 | 1 | 0 |
| Security | 8 | 8 | 2 | 5 | 0 |
| Crash or hang | 2 | 6 | 3 | 1 | 1 |
| Broken promise | 2 | 10 | 3 | 1 | 0 |
| Unexplained | 0 | 0 | 0 | 0 | 10 |
| Untried lead | 1 | 1 | 0 | 0 | 4 |
| All | 39 | 34 | 17 | 10 | 16 |

A fixed item names its test, and some were fixed during this review. A bug is open, wholly or in part, and the [known issues](../../docs/known-issues.md) rank those of the product.
An item outside the model needs a fault that the [trust model](../../docs/reference/guarantees.md#trust-model) excludes. One that was not reproduced says what was tried, and what was not.

"Ran" means real processes on loopback, or the named test, once unless stated. "Read" means that the result rests on the code, the manual or the journal.
The other named tests exist, but were not run for this review.
Where a lesser part of a fixed item remains, the evidence names it. Each table under Wrong answer was read by `device run` for `study statistics`, with `privacy: none` and otherwise default declarations. The scripts are not in the repository.

## Loss

| Item | What it is | Result | Evidence |
| --- | --- | --- | --- |
| volume-snapshot-loses-acknowledged-write | A replica returns from a snapshot while a write's other holder is down | Bug | Read: [fixed with a log archive](../bugs/volume-snapshot-loses-acknowledged-write.md). Without one, no protocol can show the revocation before its holder returns. But grants are then not resubmitted, and that file has two more remainders. |
| pre-growth-node-copy-forms-own-cluster | A copy of a whole node directory from before `init add` leads alone | Bug | Ran without an archive, 5 of 5: it acknowledged a revocation that the majority's audit lacks. A copy of `data/` alone waited. It is [fixed only where a log archive answers](../bugs/pre-growth-copy-leads-alone.md). Without one, the copy equals a single replica that was moved. |
| earlier-release-original-leads-alone | An original leads alone if its copy ran an earlier release | Bug | Read: a trigger of an [open bug](../bugs/unmarked-original-leads-alone.md), for which no sound local fix exists. New clusters keep a single voter on loopback: ran `TestSingleVoterLeavesLoopbackOnlyThroughARestore`. |
| in-place-restore-undetected-window | A copy from before the log's seal is restored in place within a minute | Fixed | Ran, 3 of 3: an acknowledged revocation was lost, while the restore of a sealed copy waited. [Fixed](../bugs/in-place-restore-undetected-window.md) since, and the script passed twice. `TestRestoreOfACopyFromAnInterruptedAppendIsSuspected` guards it. A log without a watermark, which only an earlier release writes, was not tried. |
| live-state-never-scrubbed | Damage in the live state stays latent | Fixed | Read: [the bug](../bugs/live-state-never-scrubbed.md), `TestScrubFindsDamageThatNoReadMeets`. |
| wipe-after-vote-loses-old-models | Disks are replaced as soon as the previous replica votes | Bug | Read: [open without an archive or backup](../bugs/wipe-after-vote-loses-old-models.md). With one, ran `TestRepairTakesALostModelFromTheLogArchive`. |
| safe-to-stop-misses-old-corruption | A removal is approved without reading older files | Fixed | Read: [the bug](../bugs/safe-to-stop-misses-old-corruption.md), `TestRequestedCheckReadsEveryModel`. The command still reserves nothing between two operators. |
| backup-succeeds-with-corrupt-files | A later run misses corrupt files | Fixed | Read: [the bug](../bugs/backup-succeeds-with-corrupt-files.md), `TestBackupReplacesCorruptAndDeletedFilesOfEarlierRuns`. |
| bucket-holds-only-copy | Evicted history depends on the bucket | Outside the model | Read: unchanged. An operator sets up a bucket in order to free the disks, and the loss needs that bucket to lose an object that it had returned intact. Finding that sooner than in a month would not bring it back. A backup or the log archive does. |
| bucket-only-repair-stays-accepted | A lost file that returns only to the bucket stays an accepted loss | Fixed | [An intact object now ends the acceptance](../bugs/repaired-loss-stays-accepted.md). Ran `TestModelInTheBucketEndsItsAcceptedLoss` and `TestSegmentInTheBucketEndsItsAcceptedLoss`. |
| backup-extend-order-loses-large-model | A large model's parent is only on a later survivor | Not reproduced | `restore` replaces `backup extend`, and `mergeInto` repeats its sources until nothing improves. Ran a temporary in-process test with the derivation and its parent on different survivors: one pass lost the model, and `mergeInto` kept it in both orders. That test is not in the repository. |
| old-release-backup-tail-counts-as-committed | A deposed leader's tail, added by `backup extend` of 1f132b5 | Bug | Ran `TestKnownBugUnmarkedTailOfAnEarlierReleaseRefusesASurvivor`: such a segment has no `last_entry`, so a survivor whose committed records differ is refused. Restoring without that backup works. |
| restore-loses-writes-and-earnings | A restore loses everything since the last backup | Fixed | The log archive (P11). Ran `TestCompleteLogKeepsMandatesAndAbortsTheOpenRound`, and for version numbers `TestIncompleteLogChargesAndSkipsEveryRoundThatCouldHaveRun`. Without an attached archive, no copy of those records exists. |
| partly-lost-segment-fails-audits | Audits and proofs that need a lost segment fail | Outside the model | Every replica, the bucket, the archive and all backups must have lost it. A proof needs the lost hashes, and an error is the true answer. Grants and revocations continue: ran `TestConsentHistoryNeedsNoSegmentWhoseRepairHasFailed`. |
| access-log-loses-staff-entries | A staff read is answered before its entry is durable | Fixed | Ran, 2 of 2: with an fsync of 3 s, an auditor had the audit after 0.3 s. [Fixed](../bugs/read-precedes-access-log-sync.md) since, and the script passes: `TestStaffReadWaitsForItsSyncOrIsRefused`. A lost disk still takes its entries along, unless the log archive has them. |
| closed-portal-page-sends-no-revocation | Safari and Firefox send nothing after the page closes | Cannot be fixed | Read. They run no code of a closed page, and no server has seen the revocation. The page never calls it saved. |
| safari-deletes-patient-key | Safari evicts the key after 7 days | Cannot be fixed | Read. The page asks for persistent storage and offers its installation, but the browser decides. The recovery code, the device and the registrar can each still revoke. |
| deleted-device-file-strands-revocation | The key of a pending revocation is deleted | Fixed | [A pending request now keeps its signed writes](../bugs/new-device-key-drops-revocation.md): `TestPendingRevocationKeepsTheSignatureOfALostDeviceKey`, `test_pending_revocation_outlasts_the_device_key`. Ran with the command line: the mandate stayed active until the device ran with a new key, and then ended. |
| old-portal-page-revocation-refused | The page of 116244a omits `signerKey` | Cannot be fixed | Read. Released code in the browser sends it, and reports the refusal, so nothing acknowledged is lost. The new page resends it unless the patient has dismissed the report: `TestRevocationThatVersion1SignedWithoutSignerKeyIsSentAgain`. |
| accepted-updates-lost-and-unpaid | An aggregator's crash or partition drops accepted updates | Fixed | Mirrors (P10). Ran `TestMirrorReplacesItsFailedOrigin`, a simulation of a crash, restart, pause and partition. A [saturated link](../bugs/saturated-link-loses-updates.md) has its own entry. |
| stale-revocation-ends-later-grant | A late revocation ends a later grant | Cannot be fixed | Ran: it did. To the ledger, it equals a new revocation from a device that has not heard of that grant, which must end it. The grant keeps its record, and the patient can sign again. |
| privacy-budget-spent-on-zeros | Training that always fails spends the whole budget | Bug | Ran, before `wrap_client` was removed: a `fit` that always raised was charged 8 of 8 contributions. It is [open](../bugs/failing-training-spends-budget.md), with `TestKnownBugTrainerThatAlwaysFailsSpendsTheWholeBudget`. A study pauses only if most updates are zeros: ran `TestPrivateStudyPausesIfItsUpdatesAreZeros`. |

## Wrong answer

| Item | What it is | Result | Evidence |
| --- | --- | --- | --- |
| removed-column-read-on-first-grant | A device trains on a column that an amendment removed | Fixed | [The bug](../bugs/removed-column-read-on-first-grant.md). Ran `TestRemovedColumnIsNotRead` and `test_upgraded_linked_device_checks_earlier_terms`. |
| wrap-client-ignores-criteria-and-columns | Training code gets unsigned columns and ineligible rows | Fixed | [The libraries now reduce the data](../bugs/wrap-client-ignores-criteria-and-columns.md). Ran `TestTrainerGetsOnlySignedColumnsAndEligibleRows`, `TestDataThatCannotBeCheckedIsNotTrainedOn` and `test_client_that_holds_its_data_is_refused`. |
| old-model-uploads-other-case-column | A device without `T` uploads `t` | Cannot be fixed | Ran: with both in the sample, the device refused the file. With no sample, which gives a model without `exact_columns` as an earlier release does, the mean of `t` was published. That header equals one that spells `T` in lower case, and such a study has no record of a second column. With `exact_name` in the terms, the device refused. |
| shifted-row-uploads-unsigned-column | Every row lacks a cell and has an unquoted separator | Cannot be fixed | Ran: `viral_load` was published as `weight`. Those bytes are a valid table, with a number in the plausible range under `weight`. With one unshifted row, the device refused the file. |
| missing-code-meets-criterion | -999 meets `age < 18` | Fixed | [The bug](../bugs/missing-code-meets-criterion.md). Ran: -999, and -1 under `missing_values`, were excluded. Ran `TestEligibilityAndRoundsSelectOnlyValidCells`. |
| unchecked-criterion-excludes-nobody | `pregnant != yes` accepts `true` and `1` | Fixed | Ran without a sample: `true`, `1` and `Y` were excluded. The same test covers it. A synonym of another word, such as `true` under `smoker != current`, stays eligible unless the terms list the values: no device can know its meaning. |
| equality-omits-other-letter-case | `= yes` omits `Yes`, and `dx = 250` selects `250.0` | Fixed | Ran: both repeat. The first is [fixed since](../bugs/equality-omits-other-letter-case.md). The second has the bytes of a floating-point export of 250, and did not repeat with both codes under `values`. |
| go-delta-loses-small-variance | A float32 delta loses a small variance | Fixed | [Such a delta is refused](../bugs/go-delta-loses-small-variance.md). Ran `TestTrainedParametersKeepAVarianceFarBelowItsParent`. A change of a large integer needs `Update.Delta` in Go. |
| totals-row-read-as-record | A footer with small or coincidental sums is a record | Fixed | Ran: `Summe,9,1` below numbered days, and a sum that equals a signed addend, were records. [Fixed](../bugs/small-totals-read-as-record.md) since, and both are refused. `(2 rows)` was already refused. Weak sums after a word below other words still count: a valid record has the same bytes. |
| thousands-separator-guessed | `1,234` is read by the sample's magnitude | Fixed | Ran: an error if both readings are plausible. But 6, 9 and `1,200` had the mean 5.4, [a regression](../bugs/sample-range-reads-thousands-as-fraction.md) that is fixed since. A file with only such numbers is now refused too. |
| undeclared-missing-code-read-as-value | An undeclared 999 or -99 near the expected values | Cannot be fixed | Ran: 999 was missing for an expected maximum of 300, and -99 for a sample from -15 to 14. They counted within `[40, 600]` and `[-200, 200]`, where a measurement can have those values. Leaving them out would be the same guess in the other direction. A declared 999 was missing. |
| one-device-determines-query | One faulty device decides a query without privacy | Bug | A declared range is enforced: ran `TestImpossibleAnswerIsAnOutlierAtAnyWeightShare`. [A false count stays open](../bugs/one-device-determines-query.md), and has the bytes of an honest answer: ran `TestKnownBugQueryIncludesAFalseRecordCountFarAboveTheMedian`. |
| honest-large-device-omitted | A device with many records is left out | Fixed | [Fixed up to 527,040 records](../bugs/honest-large-device-omitted.md). Ran `TestPlausibleRecordCountIsNoOutlier`. |
| private-coefficients-too-extreme | Private defaults bias a small cohort's odds ratios | Bug | [Fixed for a common outcome and few features](../bugs/private-coefficients-too-extreme.md): ran `TestPrivateDefaultsGiveThePooledOddsRatioOfASmallCohort`. Ran `TestKnownBugPrivateCoefficientsOfARareOutcomeAreTooSmallInASmallCohort`. Read: an MLP and `ecg_beats` are still clipped. |
| private-query-biased-by-clamping | Private queries clamp values and record counts | Cannot be fixed | Read: [it repeated](answer-leads.md#clamping). Noise of a finite size hides a patient only if their effect has a bound. The result states the clamping. |
| python-layers-swapped | Layers of equal shapes are swapped | Bug | [Open for descending numeric keys](../bugs/python-descending-layers-swapped.md): ran the expected failure `test_known_bug_layers_with_descending_numeric_keys_are_not_swapped`. Read: [a client without `get_parameters` is refused](device-leads.md). |
| standardize-corrupts-own-trained-model | `--standardize` is accepted on a trained model | Fixed | [The bug](../bugs/standardize-corrupts-own-trained-model.md). Ran `TestStandardizationRefusesATrainedVersionOfAnotherStudy`. Weights that were trained elsewhere cannot be told from random ones. |
| python-statistics-count-text-as-missing | `80 kg` counts as missing | Fixed | Ran: `device run` refused it, and named the line. Ran `test_statistics_count_no_number_as_missing` and `TestUnreadableNumberIsNotMissing`. |
| invite-all-invites-label-rows | A label row gets an enrollment code | Fixed | Ran: labels among names, user names and random codes were invited, and have the form of an ID. So was `Ward B` between numeric IDs, which is [fixed since](../bugs/invite-all-invites-label-rows.md). `Total` was refused, and a repeated header skipped. |
| audit-shows-expired-mandate-active | Slow commits hide an expiry | Fixed | [The bug](../bugs/audit-shows-expired-mandate-active.md). Ran `TestReadIsRepeatedOnlyIfAnActiveMandateHasExpired`. Ledger time stops only without a majority of agreeing clocks, which is outside the model. |
| wrong-clock-majority-moves-expiry | A majority of wrong clocks moves expiries | Outside the model | Only a minority may have a wrong clock, and the replicas have no other source of time. Ran `TestLedgerTimeThatIsAheadAdvancesAndConverges`. |
| fhir-consent-stays-active-after-restore | A restore changes every Consent ID | Fixed | Ran: after a complete restore and a revocation, an importer still had an active Consent. That is [fixed](../bugs/complete-restore-changes-fhir-ids.md). After an incomplete log it is [fixed](../bugs/fhir-ids-change-after-restore.md) too, except for the grants that the log lost. |
| reapply-disables-new-key | `patient reapply` disables a key whose record is lost | Fixed | [The kind now comes from the database](../bugs/repeated-reapply-disables-new-key.md). Ran `TestRepeatedReapplyRecognizesReplacementsWhoseRecordsAreLost`. Read: the false `GRANT_CONFLICT` remains, needs the loss of every copy of a segment, and can be overridden. |
| later-audit-page-omits-closure | A closure that is repeated within one millisecond | Fixed | Repeated in a test of the state machine, and [fixed](../bugs/audit-later-page-current-key.md) since: `TestLaterAuditPageKeepsAClosureThatIsRepeatedInItsMillisecond`. |
| device-counts-charge-twice | A device stops before its budget is spent | Fixed | Read: [the mechanism is removed](device-leads.md). Ran `TestAbortedRoundsSpendNoSharedBudget`. |
| old-release-biases-results | Devices and aggregators of 1f132b5 bias results | Cannot be fixed | Read. Released code computes those updates and sums, so only an upgrade ends it. A study of version 1 can no longer get a `target_clipped_share`: ran `TestStudyOfTheInitialVersionRefusesATargetClippedShare`. |

## Security

| Item | What it is | Result | Evidence |
| --- | --- | --- | --- |
| min-contributors-discloses-eligibility | Whether rounds publish shows one patient's eligibility | Bug | A [secret threshold](../decisions/secret-threshold.md) ends the proof from one round. But at a minimum of 20, 35 versions still give a guess of 99.6%, against P8. Ran `TestAllRoundOutcomesTogetherDiscloseTheStatedLimit`, which is a calculation, not processes. |
| sample-data-leaks-to-devices | The statistics of `sample_data` reach every device | Fixed | [A private study keeps single rows and extreme values out](../bugs/sample-data-leaks-to-devices.md): ran `TestPrivateStudyRefusesASampleThatDisclosesOneRow`. Devices still get the sample's rounded means, without noise, and an existing study keeps its exact ones. |
| revoked-update-stays-on-replicas | Candidates with a revoked update stay on disks | Fixed | [The bug](../bugs/revoked-update-stays-on-replicas.md). Ran `TestInheritedCandidateIsDeletedUnlessItIsStagedAgain`. A crashed leader can leave [an unreadable copy in the log archive](../bugs/orphaned-candidates-stay-in-archive.md). |
| budget-exceeded-after-restore-other-triggers | Lost charges are cancelled after a restore | Fixed | The ledger charges everyone for every round that fits in the gap, whatever a device has stored. Ran `TestIncompleteLogChargesAndSkipsEveryRoundThatCouldHaveRun`, which has neither `--replaces` nor a new enrollment: those rest on reading. A study that was created in the gap has no record to charge. |
| restore-reverts-exclusions-and-revocations | A restore silently undoes suspensions, exclusions and revoked credentials | Fixed | A complete log loses none. After an incomplete one, studies wait for a reviewer, and no credential is valid. Ran `TestIncompleteLogMakesGrantsWaitForEveryRegistrarAndAReviewer` and `TestSuccessorTrustsNoEarlierNodeAndStaffOnlyWithACompleteLog`. |
| stolen-node-acknowledges-revocation | A thief poses as a server | Outside the model | Read. Replicas are trusted not to lie, and the operator to protect their disks. A client that has reached no honest server sees the same keys as before. |
| staff-displace-access-log | Many reads delete a role's earlier entries | Bug | [Each reader now keeps an equal share](../bugs/staff-displace-access-log.md): ran `TestReaderCannotDisplaceTheEntriesOfAnother`. Without a log archive, a reader still displaces their own entries: ran `TestKnownBugReaderDisplacesTheirOwnEntries`. |
| old-enrollment-code-not-cancellable | An earlier enrollment code stays valid | Fixed | Ran, 2 of 2: after a renewal by `invite-all`, the earlier code enrolled a key. [Fixed](../bugs/renewal-leaves-earlier-code-valid.md) since: ran `TestCancellationOfAnInvitationIsStoredAndPrecedesARedemptionInFlight`. Read: `node rotate-secret ledger` cancels the codes of 1f132b5, with all others. |
| registrar-revoke-leaves-key-valid | The patient's key can grant after `patient revoke --patient` | Outside the model | Ran: the grant got a conflict, and applied with `--override`. That is a new signed decision of the patient. For a key that someone else has, the registrar is trusted to run `patient invite --patient`, which also cancels all browsers and recovery codes. |
| removed-device-preselected | Another browser offers a removed device after a restore | Fixed | [Removals are ledger records](../bugs/portal-removed-device-returns.md). Read `TestSecondBrowserOffersTheLinkedDevicesAfterRestore`. If an incomplete log has lost the removal and no returning browser saw it, no evidence of it exists. |
| portal-has-no-authentication | Whoever has the browser, or serves the page, has the key | Outside the model | Read. The holder of the key is the patient by definition, and a portal that serves other code is a server that lies. |
| manifests-link-patients-across-studies | Aligned turns link a patient's mandates | Fixed | Researchers and operators get no manifest: ran `TestOnlyReviewersAndAuditorsLearnMandateIndexes`. Reviewers and auditors, whom the trust model lets read every manifest, can still link them. |
| old-versions-disclose-exact-counts | Earlier files have exact counts, and earlier replicas have earlier rules | Cannot be fixed | Read. The ledger has committed those files' hashes, and their researchers could already download them. A replica runs its own release until it is upgraded. |
| eligibility-inferred-from-side-channels | Models, estimates and a researcher's own device | Bug | Read, not reproduced: `Plan.IsContended` compares the exact number of patients with budget left to the cohort size, and a device sees the result. At that boundary it shows whether one patient has spent a budget, and so is eligible. The guesses of 65% and 77% are within the signed ε, and no useful model brings them to 50%. |
| privacy-none-recovers-all-rows | Exact versions disclose records | Outside the model | With `privacy: none`, the researcher is trusted not to reconstruct records, and [exact results cannot prevent it](../bugs/exclusion-between-queries-discloses-values.md). Ran `TestQueriesWithoutPrivacyDiscloseTheValueOfTheLatestPatient`. A study of cluster version 1 continues unreviewed, unless a reviewer suspends it. |
| returning-patient-gets-new-budget | A new account has new budgets, and studies add up | Cannot be fixed | Read. Once the registrar has deleted the link to the person, [a returning patient equals a new one](../decisions/stated-limits-clients.md#a-returning-patient-starts-with-new-budgets). Each budget is signed and enforced, and the audit shows their sum. |
| bucket-keys-and-names-leak | Objects keep their keys, and their names are hashes | Bug | Read, not reproduced: a name is the plain SHA-256, so the provider can confirm a guess of a whole object. A keyed name would prevent that. The rest cannot be fixed: a revoked node or auditor could already read everything that its keys protect. |
| stolen-secret-outlasts-rotation | A stolen secret forges tickets for 4 s | Outside the model | It needs a stolen node directory, and an upload still needs a mandate and its device's signature. Ran `TestRotationKeepsOnlyTheTicketsOfTheOpenRound`. |
| anonymous-writes-exhaust-rejection-rows | Anyone fills the rows of failed authentications | Fixed | Such a rejection is final without a row: ran `TestWriteThatPrecededItsKeyGetsAFinalRejectionOnlyIfItCanNeverApply`. On processes, a revocation with a wrong signer got `BAD_SIGNATURE`. A grant of format 2 with one now always gets `unavailable`. |
| connection-flood-blocks-revocations | A flood of connections delays revocations | Bug | Read, not reproduced. Clients may send anything, but only claims of priority are served by address, and [52,000 open connections delay everyone](../bugs/unauthenticated-priority-claim.md). No server can fix a link that the flood saturates, or tell apart the portal's clients behind one address. |
| slow-clients-fill-memory-budgets | Slow uploads fill an aggregator's budget | Bug | Ran, 2 of 2: nine mandates' slow uploads stopped another study for 45 s. That is [fixed](../bugs/slow-uploads-of-several-mandates.md), and the script passes: `TestSlowUploadYieldsItsMemoryToAnotherStudy`. Read: they can still delay their own study, and two holders of a credential can still fill their role's memory. |
| metrics-port-discloses-exact-counts | `/metrics` has no authentication | Bug | Ran: a plain request returned the exact number of accepted uploads, over all studies. It matters only if `METRICS_HOST` is not loopback, as for a remote Prometheus. The network is trusted with nothing. |
| traffic-analysis-discloses-study | An observer of a device's link infers its study | Bug | Read, not reproduced. The network is trusted with nothing. Hiding the study would take padding to the largest model and check-ins at common times, which was not tried. That aggregators see single updates is within the trust model. |

## Crash or hang

| Item | What it is | Result | Evidence |
| --- | --- | --- | --- |
| device-port-panic-ends-aggregator | A panic on the device port ends the aggregator | Not reproduced | Read: [6,000 malformed requests found no trigger](server-dependencies.md#a-panic-on-the-device-port), and an abort in its place lost no update, because of mirrors. |
| stalled-follower-blocks-cold-start | A stalled follower has the longest log | Bug | Read, not reproduced: [open](../bugs/stalled-follower-with-longest-log.md) if every other log has a conflicting entry. Stopping that replica should end the wait. |
| copied-replica-waits-for-all-members | A copied replica waits for all others at a cold start | Cannot be fixed | A current copy has the same files as a stale one. If it voted while another replica is down, a write that only those two had could be lost, against P1. With all running, the best log wins: ran `TestColdStartElectsBestLogDespiteCopiedFiles`. |
| rounds-stop-above-500-ms | Ledger time stops beyond a round trip of 500 ms | Cannot be fixed | Read. A round trip bounds a peer's clock only to half of its length, so no longer one confirms the promised 250 ms. Training with a looser bound could use a mandate after its expiry. |
| restarted-distant-replica-never-rejoins | A route lengthens beyond 750 ms in operation | Bug | Read, not reproduced: `baseRoundTripDrift` is unchanged, so [the longer route counts as congestion](../bugs/distant-replicas-elect-no-leader.md) for minutes. Such a link is beyond the supported 500 ms. |
| even-membership-needs-operator | A wiped voter of an even membership never votes | Fixed | [The bug](../bugs/even-membership-needs-operator.md). Ran `TestVoterOfAnEvenMembershipRejoinsWithAnEmptyDisk`. |
| replica-exits-at-every-start | A persistent read error, without another majority | Outside the model | Read. A majority is then faulty, and [discarding the unreadable data](../bugs/transient-read-errors-stop-cluster.md) would lose it for good. The replica exits with the cause. The wait after a downgrade is in the earlier release's code. |
| pooled-clients-sustain-overload | Pooled clients keep an overload going | Bug | Read, not repeated. [Retries are now bounded](../decisions/bounded-retries.md), but no later run had the portal's pool on saturated voters, where [the p99 was up to 38 s](../bugs/saturated-gateways-delay-pooled-clients.md). Ran `TestPooledWriteDoesNotWaitForOneServerWhileAnotherHasAFreeConnection`. |
| newest-first-starves-oldest-write | In an overload the oldest revocation waits longest | Bug | Unchanged within a rank: ran `TestFullPendingQueueClosesTheOldestAndServesTheNewest`. Read: a closed connection now gets a time to return, but [an overload still delays writes by minutes](../bugs/overload-rules-delay-ordinary-faults.md). |
| receipt-times-out-for-long-history | A receipt reads the patient's whole history | Bug | Read, not reproduced: `listLastVersions` still reads it in windows. [100,000 grants took 1.2 s](../decisions/auditing.md). The revocation itself does not wait. |
| lost-segment-stops-device | A lost segment stops a device after a restore | Fixed | Read: [`spent` now comes from a row of the state](device-leads.md). No test combines a lost segment with a device. |
| valid-table-refused | Valid files stop a device | Cannot be fixed | Ran: a lipid panel in long form, and rows that end with a separator which the header lacks, were refused with the line and the remedy. They have the bytes of subtotals and of shifted cells, so reading them would give wrong answers and unsigned columns. |
| query-fails-on-saturated-link | A query that saturates the link fails | Bug | Read: [unchanged](scheduler-seeds.md#remainders-of-earlier-reviews), and not run on a slow link. A lower `cohort_size` avoids it. |

## Broken promise

| Item | What it is | Result | Evidence |
| --- | --- | --- | --- |
| write-batch-reorders-revocation | A throttled batch commits out of order | Fixed | [The bug](../bugs/write-batch-reorders-revocation.md). Ran `TestAnotherPatientsQuotaNeitherReordersNorDelaysARevocation` and `TestWriteBeyondItsQuotaDoesNotCommitAfterALaterRevocationOfItsBatch`. |
| held-revocation-follows-publish | A version precedes a revocation that was received first | Cannot be fixed | A revocation counts from its acknowledgement. If each received one preceded `Publish`, a storm would [reject every attempt](../decisions/fence.md), and stall training. Ran `TestHoldEndsStarvationAndDelaysOnlyTheAcknowledgement`. |
| rejected-grant-applies-after-1000 | A grant beyond 1,000 rejected ones may apply later | Cannot be fixed | A final rejection needs a stored row, and one key can sign any number of grants. Beyond the bound the answer is therefore not final. Ran `TestRejectedGrantsAreBoundedAndStayRejected`. |
| commons-aligned-workload-fails | `commons_aligned.json` misses its limits | Bug | Read: on three servers of 4 cores, [the latest run](release-figures.md#earlier-runs) had full cohorts, a revocation p99 of 227 ms, and a publish p99 of 1.8 s. |
| commons-misses-revocation-limit | The Commons misses 50 ms on separate servers | Bug | Read: [350 ms and 3.3 s, and 1.3 s at ten times the load](time-breakdown.md). Five bare round trips already exceeded the limit on those machines. |
| portal-storm-p99-13-s | A visit takes 13 s at the storm's peak | Fixed | Read: `go test ./test/callers -bench Portal` now has [a p99 of 95 ms](../../docs/performance.md#faults-and-overload) at that rate. The workloads still omit the portal's audits. |
| narrow-link-delays-revocations | Revocations take tens of seconds on a narrow link | Bug | Read: 21 s at 25 Mbit/s. No protocol exceeds the link's rate, but at twice the capacity of 10 Mbit/s [almost nothing commits for 75 s](../bugs/overload-rules-delay-ordinary-faults.md). |
| overload-one-core-fails | `overload.json` fails on one core of a busy machine | Bug | Read, not repeated: [29 of 36 runs failed](../bugs/one-core-overload-violations.md), and no later run had one core. [With the default cores it passed](release-workloads.md). |
| workloads-fail-under-load | Workloads miss their limits on a loaded machine | Bug | Read: [most still do on 6 shared cores](release-workloads.md), and two do worse than 1716145b. `many_studies.json` passed on 32 idle ones. |
| ci-rolling-upgrade-ignores-p99 | CI does not check an upgrade's p99 | Bug | Read: `.ci/run` still passes `-ignore-p99`. The test [failed 3 of 5 runs](release-workloads.md#on-20-cores) at a load average of 150, with short cohorts. |
| scheduler-tests-pass-only-with-own-seeds | Tests of cohorts fail with other seeds | Bug | Read: [12 failures with 12 fresh offsets, against 40](scheduler-seeds.md), mostly traced. It is [open](../bugs/short-cohorts-with-other-seeds.md), with `TestKnownBugRandomWorkloadHasAShortRound`. |
| loosened-tests | Tests that were loosened and not restored | Bug | Read. [The scheduler was replaced](../decisions/scheduler-without-bookings.md), with its test of fairness. No [review](fault-test-review.md) records a restoration of the other limits. An expected failure in Go does fail CI once its bug is gone, and a script does not. |
| query-misses-eligible-patients | Rounds after a change are short | Bug | A query of a paused study misses nobody: ran `TestCohortOfAPausedStudyReachesAnyQuery`. Read: [rounds after a loss of devices or a shorter duration are still short](scheduler-seeds.md#remainders-of-earlier-reviews). |
| momentum-outlasts-revocation | Momentum carries a revoked patient's published update | Cannot be fixed | Read: [it is a function of the published versions](answer-leads.md#momentum), from which later ones are trained in any case (P5). |
| editorial-amendment-needs-no-signature | A reviewer changes the description without new signatures | Outside the model | Read. Reviewers are trusted to mark only changes without effect on the meaning, and the patient's audit lists each. `TestAmendmentKeepsCoverageOnlyIfItNarrowsOrIsEditorial` covers the rule. |
| performance-targets-missed | Updates per CPU second miss their targets | Bug | Read: [1.54, 1.19 and 0.99 times 1716145b](main-number.md), against 2, 1.4 and 2. 16 aggregators now reach 97% of their capacities. |

## Unexplained

| Item | What it is | Result | Evidence |
| --- | --- | --- | --- |
| versions-pinned-before-revocation | One run had versions pinned before an acknowledged revocation | Not reproduced | Read. [A step of the checker's clock](../bugs/unexplained-pinned-positions.md) reproduces the symptom. [12.3 million calls under faults](release-check.md) had no such version. |
| accepted-updates-missing-without-fault | 123 accepted updates were in no version | Not reproduced | Read. [The later check](release-check.md) required each acknowledged update in its manifest, and lost some only after two aggregators had failed. No run took 66 minutes. |
| violations-of-unrecorded-kind | Runs had violations of an unknown kind | Not reproduced | Read. `reference.json` had none in [three later runs](release-figures.md). [20 fault schedules](release-check.md#generated-fault-schedules) had one short cohort, and all missed an expectation on a starved machine. |
| paused-leader-never-rejoined | A distant leader was silent after a pause | Not reproduced | Read: [51 further pauses](../bugs/distant-leader-silent-after-pause.md) did not repeat it. No later run had a round trip of 0.6 s with a pause. |
| writes-exceed-10-s-after-wipe-and-kill | Two writes took over 10 s | Not reproduced | Read. In [the later check](release-check.md#runs), which ran all faults, no valid write took over 6.8 s, apart from a fixed fault of gateways. |
| cluster-version-stays-after-upgrade | The cluster version stayed at 1 for 20 s | Not reproduced | Read: in [10 upgrades](../bugs/cluster-version-stays-after-upgrade.md) it rose within 0.5 s. |
| portal-hang-in-webkit | WebKit answered nothing for four minutes | Not reproduced | Read: [598 further starts](../decisions/portal-failures.md#a-webkit-session-that-stopped-answering) did not repeat it. It was not tried again. |
| single-slow-revocations | Two slow revocations were not traced | Not reproduced | Read, not tried again. [Later tails](time-breakdown.md) were in the network's stages, on hosts that withheld CPU time. This release has no figure for one caller's flood. |
| failures-fixed-by-inference | Four failures have inferred fixes | Not reproduced | Read, not tried again. Each inferred cause has a test: `TestRepairRetriesAPeerWhileTheObjectStoreIsStalled`, `TestAddedNodeGetsNoAddressOfAStoppedNode`, `TestStalledReadsOfTheBucketLeaveSlotsForLocalModels` and `TestViewStaysFreshWhileHeartbeatsTakeOverHalfTheBound`. |
| elections-under-audit-load | Unplanned elections at ten times the load | Not reproduced | Read. [Audits that saturated one core per replica](audit-load.md) caused none, and [the latest tenfold run](time-breakdown.md#ten-times-the-load) had every round on time. |

## Untried lead

| Item | What it is | Result | Evidence |
| --- | --- | --- | --- |
| no-version-for-38-s-at-600-ms | Short rounds publish nothing beside a distant coordinator | Not reproduced | Such a study [now moves](../bugs/distant-coordinator-aborts-rounds.md): ran `TestStudyLeavesACoordinatorBeyondTheSupportedRoundTrip`, a simulation at 700 ms and 1.1 s. The original rounds of 0.4 s were not tried. |
| final-record-omits-fault-kinds | The final record omits some faults | Not reproduced | Read. [The release's check](release-check.md) ran all faults of the promise check, with wrong clocks and revoked nodes, and found no loss. It still omits a bucket, power losses, full disks and large models, so the lead is untried for those. |
| untested-recovery-paths | Recovery paths without a test | Not reproduced | Ran `TestSurvivorNarrowsAGapBeforeAdjacentSnapshots`, with three snapshots, and `TestAnsweredRevocationEndsAlthoughItsAnswerCannotBeStored`. The upload and archival after a lost segment of versions, and backups of millions of models, were not tried. |
| untested-mutations | Conditions that no test needs | Bug | Ran both mutations. If `AdmitsPatient` admits everyone, `TestOnlyVacancyTurnsRaiseAScoreAboveLevelPlusTwo` fails. Without the condition on an upload's receive window, all tests of `deviceapi` still pass. That is a gap in the tests, and no known failure. |
| never-run-platforms | Phones, macOS, arm64, systemd, Flower and a FHIR server | Not reproduced | Not tried: this review had none of them. Read: [the optimizer's test passed under emulated arm64](../decisions/server-optimizer.md), and [the units' commands ran without systemd](release-walkthrough.md). |
| container-cpu-limit-not-tracked | An aggregator ignores a raised CPU limit | Fixed | [The bug](../bugs/container-cpu-limit-not-tracked.md). Ran `TestGovernorAdoptsTheRuntimeLimitWhenItWithholdsNoCore`. |

## Other suspicions

Testers of 1716145b had no time for these. Their other leads are with those about [answers](answer-leads.md), [devices](device-leads.md), [operators](operator-leads.md) and [replicas](replica-dependencies.md#leads).

| Suspicion | Result | Evidence |
| --- | --- | --- |
| A closed study's open round includes a patient whose Consent is inactive | [Fixed](../bugs/closed-study-round-uses-inactive-consent.md) | Ran after the fix: the Consent was active until that round had published, and no contribution followed. |
| `statement --export` does not mark a retired checkpoint key | [Fixed](../bugs/statement-ignores-retired-key.md) | Ran: 2 of 2 failed before the fix, and the script passes with it. |
| `epochs: 2.9` becomes 2 | [Fixed](../bugs/fractional-epochs-are-truncated.md) | The same. |
| A power loss before the watermark's fsync counts as a copy | [Fixed](../bugs/power-loss-counts-as-copy.md) | Ran on a copy of an ext4 image, taken during a delayed fsync. In 3 of 3 runs, two of three replicas then took no revocation for 25 s. No data was lost. The script passed twice with the fix. |
| After a machine's suspension, `Publish` gets an earlier time | [Fixed](../bugs/earlier-time-confirmed-after-suspension.md) | Ran `TestNoEarlierTimeIsConfirmedAfterASuspension`, a simulation. |
| An expired code passes after a pause, or a redemption commits after `rotate-secret ledger` | [Fixed](../bugs/enrollment-code-outlasts-expiry-or-secret.md) | Ran `TestCodeIsNotRedeemedWhileOnlyStoppedLedgerTimePrecedesItsExpiry` and `TestCodeVerifiedBeforeAClosureOrANewSecretChangesNothing`. |
| A replica with a slow clock accepts an expired node certificate | [Fixed](../bugs/slow-clock-replica-serves-expired-credential.md) | Ran `TestCertificateExpiresByTheMajoritysTimeAtANodeWithASlowClock`. Aggregators, and replicas beyond 500 ms, still use their own clocks. |
| Go shares Python's bug with a hung trainer | [Fixed](../bugs/python-hung-fit-spends-budget.md) | Ran `TestHungTrainerCostsOneFurtherContribution`. |
| Go shares its bug with a clock at 1970 | [Fixed](../bugs/device-clock-1970-blocks-revocation.md) | Read: `TestWrongWallClockBlocksNoRevocationAndSkipsNoVerification`. |
| Writes pause for 3.1 to 5.6 s after restarts on an overloaded machine | Within P4's check | Read: [up to 4.9 s without gateways](release-check.md#runs), against the check's 10 s, on starved cores. [On idle ones](release-figures.md#other-workloads) the longest write of `faults.json` took 1.0 s. |
| Audits of more than 96 studies exceed `maxCachedStudyCount` | Not reproduced | Read: `versionCache` then evicts a random study and reads its rows again, so the answer is the same. The time was not measured. `many_studies.json`, with 400 studies, [passed](release-figures.md#other-workloads). |
| A storm that is bound by CPU collapses | Not reproduced | Read: three replicas on one core [kept about 1,650 writes a second](../decisions/bounded-retries.md#runs), in one run. |
| The documented limits exceed a cap on memory | Not tried | No run has had such a cap, and it needs a heavy load. |
