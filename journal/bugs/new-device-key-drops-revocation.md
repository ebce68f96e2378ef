# After a device gets a new key, its pending revocation is silently recorded as answered

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A device revoked offline, lost its key, and was linked again. Its next session cleared the request, and the mandate stayed active.
- **Cause:** The write was signed anew for each attempt. The new key could not revoke the mandate, and its empty list counted as proof that the mandate had ended.
- **Fix:** A pending request keeps its signed writes in `signed_writes`, and later attempts send those.
  That leaves a mandate that the lost key had never read, and a request without writes: after a kill during its first attempt, or after a restore. The new key can neither find nor end those.
  So a request also keeps `signer_fingerprint`. Under another key it ends with `ErrDeviceKeyReplaced`, which names the portal, unless a receipt ends its one study. For a file of an earlier release, the evidence is the rejection `BAD_SIGNATURE`.
  A phone's sessions run in the background, so `LinkPatient` reports it too.
- **Rejected:** Leaving the request pending. The device could never learn of a revocation in the portal, and a request for all studies would end every later grant.
- **Remains:** The error is reported once. A request of an earlier release that names no mandate gives no evidence. An acknowledged revocation of a lost key cannot be resent after a restore.
- **Test:** `TestPendingRevocationKeepsTheSignatureOfALostDeviceKey`, which fails without the fix, and `test_pending_revocation_outlasts_the_device_key`.
  For the error, `TestRevocationThatALostKeyDidNotSignFailsOnce`, `TestLinkingReportsThePendingRevocationOfALostKey` and `test_revocation_that_a_lost_key_did_not_sign_fails_once`. The reproduction without its first session, so that the device never reads the mandate, was silent before and now prints the error.
- **Cost:** Two new optional keys in the revocation file, which is written once more for each revocation.
