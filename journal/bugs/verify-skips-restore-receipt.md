# `verify --since` did not check the receipt of a restore

- **Status:** fixed
- **Found by:** the independent tester that followed up leads, a model.
- **Symptom:** A signed receipt with a wrong last version passed without a notice.
- **Cause:** Neither the record nor the receipt named the patient.
- **Fix:** The receipt names the patient, and the replay checks it. For a receipt of an earlier release, `verify` says that it cannot.
- **Test:** `TestReplayChecksLastVersionsInReceiptOfRestore` failed without the fix. The case alters the content's last byte, which is no longer the version; a copy that skips the new field passes, as does its control.
- **Cost:** A new field, `ReceiptContent.patient_id`, which earlier verifiers ignore.
