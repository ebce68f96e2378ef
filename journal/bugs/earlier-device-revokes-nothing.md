# A linked device of 1716145b reports a revocation that it never sent

- **Status:** fixed. [A second signature](grant-format-stops-earlier-devices.md) closed the remainder.
- **Found by:** a tester, a model, with the release binaries against a ledger at cluster version 4.
- **Symptom:** After a current client granted for the device, `device revoke --all` of 1716145b printed "Mandates ended: 0." and succeeded. The mandate stayed active for its other devices. With a grant of format 2, the same command ended it.
- **Cause:** That release skips a listed grant that it cannot parse, and format 3 is new.
- **Fix:** `ListDeviceMandates` encodes such a grant in format 2, unless the request sets `reads_validity`. The signature then fails, so the device does not train, but its revocation needs no trust in the list.
- **Test:** `TestDeviceOfAnEarlierReleaseCanRevokeAGrantWithAValidity`.
- **Cost:** 3 bytes per read of the mandates.
