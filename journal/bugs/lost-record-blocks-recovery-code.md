# One lost old record prevents a revocation with a recovery code, and every grant

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** after the loss of a segment with an old revocation, `patient recover` and `patient grant` failed with `data_loss`.
- **Cause:** all clients read the consent history (`omits_contributions`) for these writes, and it read every record of the patient.
- **Fix:** after a failed fetch of the segment, lost or only unreachable, that read uses the result rows in the database. It lists such a revocation with its position, time and ended mandates, and the kind `RECORD_UNAVAILABLE`. It omits such a grant, whose mandate has always ended. The last restore and key rotations keep their kinds. No client changed. Full audits and receipts still fail.
- **Test:** `TestConsentHistoryNeedsNoSegmentWhoseRepairHasFailed`. It fails if the history allows no unavailable record.
- **Cost:** one new enum value. A read that fails for a segment runs once more. The portal's history omits those ended mandates.
