# A query omits a patient with many records, and does not pay them

- **Status:** fixed, up to 527,040 records
- **Found by:** An independent tester, a model.
- **Symptom:** Twenty patients had 3 glucose readings each, and one had 288. The mean was 101.5 instead of 183.0, with `outlier_count: 1`.
- **Cause:** `findRecordCountOutliers` takes more than 64 times the median count for a fault. The count alone cannot tell this device from [a faulty one](one-device-determines-query.md).
- **Fix:** A count is an outlier only above a year of one record per minute. A ratio to the other devices is no evidence below that.
- **Test:** `TestPlausibleRecordCountIsNoOutlier`. The counts of `TestAnswerWithADominantRecordCountIsAnOutlier` are multiplied by 1,024, with the same ratios and results.
- **Cost:** A false count below the limit is now included, where one above 64 times the median was left out. [No rule prevents both](one-device-determines-query.md).
