# A criterion reads `12,400` as 12.4

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** `Steps >= 100` selected 1 of 3 records.
- **Cause:** criteria had their own number parser.
- **Fix:** they use `model/cells`, with the file's decimal separator.
- **Test:** `TestCriteriaReadNumbersAsFeaturesDo`. The case failed at 1f132b5.
  The test fails if `CompareValue` reads each comma as a decimal point.
- **Cost:** none.
