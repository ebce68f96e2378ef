# Exact counts show whether a patient has any record, in a private study without criteria

- **Status:** fixed. [The threshold](public-threshold-discloses-absence.md) still shows an absence at exactly `min_contributors`
- **Found by:** An independent tester, a model.
- **Symptom:** Six patients signed one at a time, three of them with an empty diary. The researcher's contributor counts were 3, 4, 4, 4, 5, 5, 6, which identifies all six.
- **Cause:** `Participant.decideEligibility` lets a device without criteria wait for its first record, and `consent.RevealsEligibility` withholds counts only under criteria. Withholding them in every private study would also close the three Python disclosures that rest on exact counts.
- **Fix:** Every round of a private study has `estimates_count`, from cluster version 4. That one flag already selects the estimate as the divisor, the reserved compensation, coarse appointments and randomized device counts, and now also the response filter.
  The replica that receives `OpenRound` sets `estimates_private_count` in it. A rule on the cluster version alone would have changed the replay of existing logs of version 4, in which the reserved compensation could reject a recorded round.
- **Rejected:** The secret threshold for every private study. It needs up to twice `min_contributors`, so a running study with a cohort of 30 and the default minimum of 20 would stop for good at the upgrade.
  Zeros from a device without records would spend its budget before its first record.
- **Test:** `TestResearcherGetsNoExactCountWithoutEligibilityCriteria`, `TestPrivateRoundEstimatesCountsOnlyIfItsRecordSaysSo`, and the promise checker's `P8/private-round-estimates`.
- **Older cases:** `private-margin-undercoverage` and `compact-rounding-shrinks-update` pass once they read counts as a reviewer. `rare-outcome-not-converged` needs the same change, and was not rerun.
- **Cost:** The researcher of a private study gets no statement and no exact count, and device statuses only from about 45 patients. Each version takes a full cohort's cost from the compensation budget.
  The estimate is at least its margin, 50 by default, so FedAvg takes shorter steps if fewer contribute to a larger cohort. In a simulation of its test, the pause for zeros takes a median of 11 versions of 100 contributors, not about 5, and 84 of 50, not about 15.
- **Caused:** The count's margin kept a study of 20 devices that all sent zeros from pausing, which `TestPrivateStudyPausesIfItsUpdatesAreZeros` found. By the code, an estimate that is clamped to its margin also counted as zeros.
  `adjustForEstimate` now divides by `min_contributors`, a certain lower bound, where the estimate is no better.
