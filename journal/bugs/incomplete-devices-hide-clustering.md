# Standard errors are not clustered if many devices have no complete record

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** 100 patients had 4 records each, and 350 more only an incomplete one. The fit was not clustered, and had a standard error of 0.151 instead of 0.274.
- **Cause:** `fillReport` took every contributor for a cluster.
- **Fix:** Without `max_records`, the vector ends with 1 if the device has a complete record. A stored result without that value uses its contributor count.
- **Test:** `TestDevicesWithoutACompleteRecordDoNotChangeTheStandardErrors` and `TestRegressionResultWithoutADeviceCountIsReadable`.
- **Cost:** The unreleased format `coefficients/1` changed.
