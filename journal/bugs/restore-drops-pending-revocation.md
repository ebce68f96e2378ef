# A revocation that is pending during a restore vanishes

- **Status:** fixed
- **Found by:** a model, from the code.
- **Symptom:** A mandate that the patient had granted again on another device stayed active.
- **Cause:** The Go and Python libraries dropped all stored writes when they met the restored cluster's description.
- **Fix:** The revocation is signed again with its nonce. Its study is looked up by name, because a restore reuses IDs. One whose study has no stored name keeps its ID.
- **Test:** the scenarios `pending_revocation_*_restore` of `test/decisions`. Python's run fails without the fix. `TestSignedRevocationOfAnEarlierReleaseSurvivesARestore`.
  That test and Go's scenarios fail if a restore drops pending revocations.
- **Cost:** A device that was offline through a restore can end a mandate that was granted later.
