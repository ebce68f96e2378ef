# One faulty device determines a query's result without privacy

- **Status:** fixed for the declared range of a statistic. Open for a false record count, and for a loss without a declared range.
- **Found by:** An independent tester, a model.
- **Symptom:** One device of ten gave a mean age of 160,045 under `age=0:120`, a loss of about 10,000 and an accuracy of about 0.1 instead of 0.8, each without a notice.
- **Cause:** `Range.normalizeValue` clamped only with `--max-records`, no server checked an answer's sums, and a plausible record count is admitted.
- **Fix:** A device counts a value beyond the range of `--column` as missing, and the result has `out_of_range_count`. The value still counts in an outer bin, so that count is the bins' total less the present values, and the vector keeps its length.
  The definition marks such a column with `"categories": []`, which released devices accept. `AnswerChecker` compares each upload with its record count, `max_records`, the declared ranges and the clamped metrics.
  An impossible answer is an outlier, which is unpaid and reported. That bounds released and faulty libraries too.
- **Rejected:** Released devices would skip a new kind or key, so a mixed fleet would give the result of its upgraded part. Clamping would report a wrong value as a measurement.
- **Test:** `TestValueBeyondADeclaredRangeIsMissingAndReported`, `TestAnswerThatContradictsItsRecordCountIsImpossible`, `TestOnlyADeclaredRangeBoundsTheAnswerOfAReleasedDevice`,
  `TestImpossibleAnswerIsAnOutlierAtAnyWeightShare`, and Python's `test_value_beyond_a_declared_range_is_missing_and_reported`. The case's set-up now uses `Participant`, because `wrap_client` is removed.
- **Cost:** A range that is too narrow no longer gives the pooled mean, and the result says so. A released device whose values beyond the range make its sums impossible is left out with all of its records.

## What remains

- **No rule excludes the false count and includes [an honest large device](honest-large-device-omitted.md).** The faulty device reports 640 records, 64 times the median, with an accuracy of 0. An honest device with 640 records on which the model always fails sends the same bytes.
  The honest device of the other case has 96 times the median, and its records must count. The exchange includes both, because many records are plain use, and a false count needs a defect.
  The documented rule still leaves out a count above 64 times the median and `max_weight_share` of the total, which holds only above 527,040. `TestKnownBugQueryIncludesAFalseRecordCountFarAboveTheMedian` is the expected failure.
- A loss of 100,000 also has the bytes of an honest answer, such as a squared error. `--metric loss=0:4` declares a range, which devices and servers then enforce.
- Sums do not show single values. A released device's 130 among ten values of 50 is included, with no more effect than values within the range can have.
- The ranges of `study coefficients` only center and scale its inputs, so a value beyond one is included. A `range` in the terms makes it missing in every query.
- An aggregator of an earlier release checks no answer.
