# Grants of format 3 stop the linked devices of earlier releases

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** Such a device trained in no study. Python devices of 1716145b, and all of 1f132b5, got an error instead of revoking.
- **Cause:** A device verifies each listed grant and key authorization, and these parse no validity.
- **Fix:** The signer also signs the previous format, and the write carries that as `earlier_format_signature`. The ledger verifies and records it, and lists that format to an earlier device.
- **Rejected:** Signing format 2 whenever a grant names another device: the portal would never sign a validity, and the key authorization of a recovery code would still fail. The second signature inside the payload: ECDSA is randomized, so two tabs would authorize one key twice. A validity in the nonce: 16 bytes leave too little randomness.
- **Test:** `TestDeviceOfAnEarlierReleaseCanVerifyWritesWithAValidity`, and `test_device_of_an_earlier_release_can_verify_a_grant`. By script, the Python libraries of both releases verified and revoked a current grant, and both binaries revoked it.
- **Cost:** 67 bytes and one more verification for each grant and key authorization. The ledger [refuses the earlier format as a write](earlier-format-of-a-rejected-grant-applies.md).
