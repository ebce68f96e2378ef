# One faulty device determines a query's result without privacy

- **Status:** open. Its case fails on cluster version 4, and no fix was tried. The case's set-up now uses `Participant`, because `wrap_client` is removed.
- **Found by:** An independent tester, a model.
- **Symptom:** One device of ten gave a mean age of 160,045 under `age=0:120`, a loss of about 10,000 and an accuracy of about 0.1 instead of 0.8, each without a notice.
- **Cause:** `Range.normalizeValue` clamps only with `--max-records`, and a record count of up to 64 times the median is admitted. A lower limit would worsen [the opposite bug](honest-large-device-omitted.md).
- **Test:** `TestKnownBugOneDeviceMovesAMeanBeyondTheDeclaredRange`, an expected failure, which covers the mean.
