# A repeated `patient reapply` disables the patient's new key

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** after a restore, `patient reapply` and a key replacement, the segment with that replacement was lost. A second `patient reapply` disabled the new key, which ended its mandates.
- **Cause:** a regression of [an earlier fix](lost-record-blocks-recovery-code.md). The consent history listed the replacement as `RECORD_UNAVAILABLE`, so the command saw none after the restore.
- **Fix:** the result row of a key rotation has its key generation, and the database has each generation's key. The consent history derives the kind from them. Counting every unavailable record as a replacement would let a stolen key's `revoke --all` keep that key valid.
  Two related limits remain, by the code. An unavailable revocation has no nonce, so a grant can get a `GRANT_CONFLICT` for the patient's own revocation, which the patient can override. A later page needs the records that followed the first page, and those are archived only after an hour.
- **Test:** `TestRepeatedReapplyRecognizesReplacementsWhoseRecordsAreLost` and `TestConsentHistoryNeedsNoSegmentWhoseRepairHasFailed` failed without the fix.
- **Cost:** one row read per unavailable key rotation.
