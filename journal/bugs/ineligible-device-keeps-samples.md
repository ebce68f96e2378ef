# An ineligible device kept its samples, also after a revocation

- **Status:** fixed
- **Found by:** a model that tested samples.
- **Symptom:** the device kept and requested samples that it could never use. It makes no check-in, so after a revocation in the portal they stayed until its next read of the mandates.
- **Cause:** the store followed every active mandate, although the decision on eligibility holds for the whole grant.
- **Fix:** a mandate for which the device is ineligible needs no samples, and the decision deletes them.
- **Test:** `TestIneligibleDeviceDeletesItsSamples`.
