# Linking a device again discards its pending revocation

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After `device link`, the mandate stayed active and the device trained.
- **Cause:** Pending revocations were stored under the pairing code.
- **Fix:** They are stored under the patient ID, and are sent even with an outdated pairing. Linking to another patient is refused while one is pending.
- **Test:** `test_linked_device_revokes_despite_a_new_key_a_new_pairing_and_a_damaged_file`, which fails without the fix, and `TestPendingRevocationSurvivesANewPairingAndNeedsNoValidOne`.
- **Cost:** None.
