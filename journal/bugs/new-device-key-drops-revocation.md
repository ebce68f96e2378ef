# After a device gets a new key, its pending revocation is silently recorded as answered

- **Status:** fixed for the mandates that the device knew
- **Found by:** an independent tester, a model.
- **Symptom:** A device revoked offline, lost its key, and was linked again. Its next session cleared the request, and the mandate stayed active.
- **Cause:** The write was signed anew for each attempt. The new key could not revoke the mandate, and its empty list counted as proof that the mandate had ended.
- **Fix:** A pending request keeps its signed writes in `signed_writes`, and later attempts send those.
- **Remains:** A mandate that the lost key had never read cannot be found or ended, and the request still counts as answered. So it does if the process was killed before its first attempt ended, and the key is then lost.
- **Test:** `TestPendingRevocationKeepsTheSignatureOfALostDeviceKey`, which fails without the fix, and `test_pending_revocation_outlasts_the_device_key`.
- **Cost:** A new optional key in the revocation file, which is written once more for each revocation.
