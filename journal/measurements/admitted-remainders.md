# Remainders that release 1716145b admitted

The journal and the manual of 1716145b admitted 22 possible losses and 23 security limits that its known issues omitted. This review judges each on cluster version 4.
The reviewer is a model, and wrote none of the code.

| Result | Meaning | Loss | Security |
| --- | --- | --- | --- |
| Fixed | A test covers it. Some were fixed during this review. | 8 | 5 |
| Bug | It is open, wholly or in part. | 7 | 11 |
| Cannot be fixed | The evidence says why. | 4 | 2 |
| Outside the model | It needs a fault that the [trust model](../../docs/reference/guarantees.md#trust-model) excludes. | 2 | 5 |
| Not reproduced | The evidence says what was tried. | 1 | 0 |

"Ran" means real processes on loopback, or the named test, once unless stated. "Read" means that the result rests on the code, the manual or the journal.
The other named tests exist, but were not run for this review.
Where a lesser part of a fixed item remains, the evidence names it. The scripts are not in the repository.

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
| bucket-only-repair-stays-accepted | A lost file that returns only to the bucket stays an accepted loss | Bug | Read, not reproduced: `recordSegmentRepair` and `recordModelRepair` accept only a local copy. A second loss of that file raises no alert. |
| backup-extend-order-loses-large-model | A large model's parent is only on a later survivor | Not reproduced | `restore` replaces `backup extend`, and `mergeInto` repeats its sources until nothing improves. Ran a temporary in-process test with the derivation and its parent on different survivors: one pass lost the model, and `mergeInto` kept it in both orders. That test is not in the repository. |
| old-release-backup-tail-counts-as-committed | A deposed leader's tail, added by `backup extend` of 1f132b5 | Bug | Read, not reproduced: such a segment has no `last_entry`, so a survivor whose committed records differ is refused. Restoring without that backup works. |
| restore-loses-writes-and-earnings | A restore loses everything since the last backup | Fixed | The log archive (P11). Ran `TestCompleteLogKeepsMandatesAndAbortsTheOpenRound`, and for version numbers `TestIncompleteLogChargesAndSkipsEveryRoundThatCouldHaveRun`. Without an attached archive, no copy of those records exists. |
| partly-lost-segment-fails-audits | Audits and proofs that need a lost segment fail | Outside the model | Every replica, the bucket, the archive and all backups must have lost it. A proof needs the lost hashes, and an error is the true answer. Grants and revocations continue: ran `TestConsentHistoryNeedsNoSegmentWhoseRepairHasFailed`. |
| access-log-loses-staff-entries | A staff read is answered before its entry is durable | Fixed | Ran, 2 of 2: with an fsync of 3 s, an auditor had the audit after 0.3 s. [Fixed](../bugs/read-precedes-access-log-sync.md) since, and the script passes: `TestStaffReadWaitsForItsSyncOrIsRefused`. A lost disk still takes its entries along, unless the log archive has them. |
| closed-portal-page-sends-no-revocation | Safari and Firefox send nothing after the page closes | Cannot be fixed | Read. They run no code of a closed page, and no server has seen the revocation. The page never calls it saved. |
| safari-deletes-patient-key | Safari evicts the key after 7 days | Cannot be fixed | Read. The page asks for persistent storage and offers its installation, but the browser decides. The recovery code, the device and the registrar can each still revoke. |
| deleted-device-file-strands-revocation | The key of a pending revocation is deleted | Fixed | [A pending request now keeps its signed writes](../bugs/new-device-key-drops-revocation.md): `TestPendingRevocationKeepsTheSignatureOfALostDeviceKey`, `test_pending_revocation_outlasts_the_device_key`. Ran with the command line: the mandate stayed active until the device ran with a new key, and then ended. |
| old-portal-page-revocation-refused | The page of 116244a omits `signerKey` | Cannot be fixed | Read. Released code in the browser sends it, and reports the refusal, so nothing acknowledged is lost. The new page resends it unless the patient has dismissed the report: `TestRevocationThatVersion1SignedWithoutSignerKeyIsSentAgain`. |
| accepted-updates-lost-and-unpaid | An aggregator's crash or partition drops accepted updates | Fixed | Mirrors (P10). Ran `TestMirrorReplacesItsFailedOrigin`, a simulation of a crash, restart, pause and partition. A [saturated link](../bugs/saturated-link-loses-updates.md) has its own entry. |
| stale-revocation-ends-later-grant | A late revocation ends a later grant | Cannot be fixed | Ran: it did. To the ledger, it equals a new revocation from a device that has not heard of that grant, which must end it. The grant keeps its record, and the patient can sign again. |
| privacy-budget-spent-on-zeros | Training that always fails spends the whole budget | Bug | Ran, before `wrap_client` was removed: a `fit` that always raised was charged 8 of 8 contributions. [The fix of a hung call](../bugs/python-hung-fit-spends-budget.md) leaves this. A study pauses only if most updates are zeros: ran `TestPrivateStudyPausesIfItsUpdatesAreZeros`. |

## Security

| Item | What it is | Result | Evidence |
| --- | --- | --- | --- |
| min-contributors-discloses-eligibility | Whether rounds publish shows one patient's eligibility | Bug | A [secret threshold](../decisions/secret-threshold.md) ends the proof from one round. But at a minimum of 20, 35 versions still give a guess of 99.6%, against P8. Ran `TestAllRoundOutcomesTogetherDiscloseTheStatedLimit`, which is a calculation, not processes. |
| sample-data-leaks-to-devices | The statistics of `sample_data` reach every device | Bug | A tester reproduced it on 1716145b. Not run again; the manual still states it. |
| revoked-update-stays-on-replicas | Candidates with a revoked update stay on disks | Bug | A tester reproduced it on 1716145b. Not run again; the manual still states it. |
| budget-exceeded-after-restore-other-triggers | Lost charges are cancelled after a restore | Fixed | The ledger charges everyone for every round that fits in the gap, whatever a device has stored. Ran `TestIncompleteLogChargesAndSkipsEveryRoundThatCouldHaveRun`, which has neither `--replaces` nor a new enrollment: those rest on reading. A study that was created in the gap has no record to charge. |
| restore-reverts-exclusions-and-revocations | A restore silently undoes suspensions, exclusions and revoked credentials | Fixed | A complete log loses none. After an incomplete one, studies wait for a reviewer, and no credential is valid. Ran `TestIncompleteLogMakesGrantsWaitForEveryRegistrarAndAReviewer` and `TestSuccessorTrustsNoEarlierNodeAndStaffOnlyWithACompleteLog`. |
| stolen-node-acknowledges-revocation | A thief poses as a server | Outside the model | Read. Replicas are trusted not to lie, and the operator to protect their disks. A client that has reached no honest server sees the same keys as before. |
| staff-displace-access-log | Many reads delete a role's earlier entries | Bug | A tester reproduced it on 1716145b. Not run again; each role still has one bounded log. |
| old-enrollment-code-not-cancellable | An earlier enrollment code stays valid | Bug | Ran, 2 of 2: after a renewal by `invite-all`, the earlier code enrolled a key, and the renewed one then failed. `patient invite --patient` did cancel it. A fix needs state for each invitation, and was not tried. Read: `node rotate-secret ledger` cancels the codes of 1f132b5, with all others. |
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

## Four other suspicions

| Suspicion | Result | Evidence |
| --- | --- | --- |
| A closed study's open round includes a patient whose Consent is inactive | [Fixed](../bugs/closed-study-round-uses-inactive-consent.md) | Ran after the fix: the Consent was active until that round had published, and no contribution followed. |
| `statement --export` does not mark a retired checkpoint key | [Fixed](../bugs/statement-ignores-retired-key.md) | Ran: 2 of 2 failed before the fix, and the script passes with it. |
| `epochs: 2.9` becomes 2 | [Fixed](../bugs/fractional-epochs-are-truncated.md) | The same. |
| A power loss before the watermark's fsync counts as a copy | [Fixed](../bugs/power-loss-counts-as-copy.md) | Ran on a copy of an ext4 image, taken during a delayed fsync. In 3 of 3 runs, two of three replicas then took no revocation for 25 s. No data was lost. The script passed twice with the fix. |
