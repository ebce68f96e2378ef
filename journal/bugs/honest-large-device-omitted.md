# A query omits a patient with many records, and does not pay them

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** Twenty patients had 3 glucose readings each, and one had 288. The mean was 101.5 instead of 183.0, with `outlier_count: 1`.
- **Cause:** `findRecordCountOutliers` takes more than 64 times the median count for a fault. The count alone cannot tell this device from [a faulty one](one-device-determines-query.md).
- **Test:** `TestKnownBugQueryOmitsAnHonestDeviceWithManyRecords`, an expected failure.
