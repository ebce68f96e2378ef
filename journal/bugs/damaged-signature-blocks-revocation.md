# A damaged signature in the outbox blocks a linked device's revocation

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After one changed character in `signed_writes`, every session got `bad_signature`, and the mandate stayed active.
- **Cause:** The fix of [new-device-key-drops-revocation](new-device-key-drops-revocation.md) always preferred the stored write. The file was valid JSON, so its copy was not read.
- **Fix:** A stored write is used only if its signature verifies. Otherwise the device signs again.
- **Cost:** One verification for each stored write and attempt.
- **Test:** `TestDamagedSignatureOfAPendingRevocationIsReplaced` and `test_damaged_signature_of_a_pending_revocation_is_replaced`.
