# A new device key or a damaged `FILE.mandates` blocks revocations

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Every revocation failed with `bad_signature`, or could not begin.
- **Cause:** The file kept the old key's mandates, and the first rejection ended the call. A damaged file was an error.
- **Fix:** The file's entries name the device key. A rejection does not stop the other writes. A damaged file counts as absent, and the next session reads the mandates.
- **Test:** `test_linked_device_revokes_despite_a_new_key_a_new_pairing_and_a_damaged_file`, which fails without the fix, `TestNewDeviceKeyHasNoMandatesOfTheOldOneAndRevokes` and `TestSessionReadsTheMandatesAfterTheirFileIsDamaged`.
- **Cost:** None.
