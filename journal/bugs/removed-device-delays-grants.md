# A removed device blocked the patient's grants

- **Status:** fixed
- **Found by:** the independent tester of the area "auditor", a model.
- **Symptom:** A grant timed out after 40 s at all replicas.
- **Cause:** A device's rejected revocations were charged to the patient's quota.
- **Fix:** A device's revocations use the patient's second quota (03b5111).
- **Test:** `TestDeviceRevocationsDoNotUseTheQuotaOfGrants`. The case passes.
  The test fails if a device's revocations use the patient's first quota.
- **Cost:** A flooding device can still delay the answer to a grant that is sent again after it was recorded, because repetitions use the second quota too.
