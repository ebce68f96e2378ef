# A stale cohort limit truncated queries

- **Status:** fixed
- **Found by:** a tester, a model, in the unreleased [cohort limit](saturated-link-undetected-with-large-model.md).
- **Symptom:** 35 s after a saturated link had recovered, two `study statistics` queries of a paused study covered 18 or 20 of 100 devices.
- **Cause:** the limit of training rounds applied to queries too. Its age was counted only in rounds, so it outlasted any pause.
- **Fix:** a query has the full quota, and does not change the limit. A limit expires after three round durations without a training round,
  so a private study that resumes later spends no budget on a reduced cohort.
- **Test:** `TestQueryHasFullCohortDespiteTrainingLimit`, `TestQueryDoesNotChangeTheLimitOfTrainingRounds` and `TestCohortLimitExpiresDuringPause` fail without the fix.
- **Cost:** a query whose own transfers saturate the link fails until the researcher lowers `cohort_size`. After a pause, each halving costs a round again.
- **Expected failure:** `TestKnownBugQuerySaturatesALinkOnWhichTrainingPublishes` shows that cost.
