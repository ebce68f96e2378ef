# Crossing `min_contributors` proves that one patient is eligible

- **Status:** fixed, within the [stated limits](../../docs/reference/privacy.md#the-secret-threshold)
- **Found by:** a review by a model.
- **Symptom:** A study with criteria and 19 known contributors publishes exactly if the next patient who signs is eligible.
- **Cause:** The threshold was public and exact, and aborted rounds cost nothing.
- **Fix:** [A secret threshold](../decisions/secret-threshold.md).
- **Test:** `TestSecretThresholdSurvivesANewCoordinatorAndARotation`, `TestRepeatedRoundsDoNotReachTheSignedMinimum` and `TestAllRoundOutcomesTogetherDiscloseTheStatedLimit`.
- **Cost:** Such a study needs up to twice as many contributors.
- **Expected failure:** `TestKnownBugRoundOutcomesDiscloseEligibilityAtASmallMinimum` shows the stated limit. That a cohort has room for every patient is visible by design, and has no test.
