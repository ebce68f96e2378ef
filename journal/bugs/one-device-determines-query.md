# One faulty device determines a query's result without privacy

- **Status:** open. No rule passes both its case and that of [the opposite bug](honest-large-device-omitted.md). The case's set-up now uses `Participant`, because `wrap_client` is removed.
- **Found by:** An independent tester, a model.
- **Symptom:** One device of ten gave a mean age of 160,045 under `age=0:120`, a loss of about 10,000 and an accuracy of about 0.1 instead of 0.8, each without a notice.
- **Cause:** `Range.normalizeValue` clamps only with `--max-records`, and a plausible record count is admitted.
- **Why no rule satisfies both:** The faulty device reports 640 records, 64 times the median, with an accuracy of 0. An honest device with 640 records on which the model always fails sends the same bytes, so any rule treats the two alike.
  The honest device of the other case has 96 times the median, and its records must count. The same holds for a loss of 100,000 without a stated range. The exchange includes both devices, because many records are plain use, and a false count needs a defect.
- **The value beyond its range** could be bounded, but no change was built. Clamping without reporting the clamped share would bias every query whose range is too narrow, which now gives the pooled result.
  Reporting it needs a new query format, which released devices skip, and `--column age=0:120` is the only form of statistics for a researcher's own model. `--max-records` clamps on all devices.
- **A range in the terms holds.** With `columns: {age: {range: [0, 120]}}`, the case gives a mean age of 50 and 10 missing values. Only the range of `--column` is not enforced. The loss and the accuracy stay wrong.
- **Test:** `TestKnownBugOneDeviceMovesAMeanBeyondTheDeclaredRange`, an expected failure, which covers the mean. `TestKnownBugQueryIncludesAFalseRecordCountFarAboveTheMedian` covers the count.
- **The documented rule** is still that a count above 64 times the median and `max_weight_share` of the total is left out. The fix of the opposite bug breaks it for counts of up to 527,040, which is part of this bug.
