# Held-out records enter the model through `--standardize`

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** changing only held-out labels moved a prediction from 54.50 to 84.21.
- **Cause:** a device could not tell a standardization from other statistics, and read all records.
- **Fix:** the aggregator marks the round's model with the metadata key `fedfence.persistent_query`, and a built-in model then reads only training records. A new key in the query would have stopped the devices of 1f132b5.
- **Test:** `TestStatisticsReadExactCellsAndStandardizationNoHeldOutOnes` and `TestStudyWithoutASampleRunsFromStatisticsToEvaluation`. The case failed without the fix.
  Both tests fail if devices ignore `fedfence.persistent_query`.
- **Cost:** a standardization has fewer records, so the automatic one needs a larger cohort. Devices and aggregators of 1f132b5 keep the bug.
