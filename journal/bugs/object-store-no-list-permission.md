# Nothing was uploaded without the permission to list

- **Status:** fixed
- **Found by:** A review of public bug reports, by a model.
- **Symptom:** The bucket stayed empty.
- **Cause:** AWS answers 403 for an absent key to such a caller.
- **Fix:** 03b5111 added `hasReadPermission`, which tells the two causes of a 403 apart with a probe object. The case passes.
- **Test:** `TestObjectsAreEncryptedVerifiedAndReplaced` and `TestBucketEndsUpEncryptedAndABackupHasItsKeys`.
  Without `hasReadPermission` the first test fails. The second passes, so it does not show this bug.
- **Cost:** One more request for an absent object.
