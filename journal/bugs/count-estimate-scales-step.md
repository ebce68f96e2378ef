# The estimated count scales the step of a small private cohort

- **Status:** open. It is a cost of [withholding counts](count-discloses-absent-records.md).
- **Found by:** A rerun of the case `compact-rounding-shrinks-update`, by a model.
- **Symptom:** 30 devices sent the same update, with noise of 0.35% of `clip_norm`. In 2 of 6 runs the version moved 1.5 times that update, and in the others 0.99 to 1.00 times.
- **Cause:** Every private study divides its sum by [an estimate](../decisions/researcher-view.md) of the count, which is a multiple of 10. It was 20. The error is a factor of the whole step, so the direction is right.
  The estimate is at most `cohort_size`, so the step of a full cohort is never too short, and on average too long.
- **Not built:** The exact count as the divisor would disclose it to a researcher who knows the other updates. `cohort_size` as the divisor would shorten every step of a cohort that is not full.
- **Test:** `TestKnownBugCountEstimateScalesTheStepOfASmallCohort` is the expected failure. 30 of its 200 seeds give a factor of at least 1.5.
