# A process that opened the device before a new pairing confirms a revocation that ends nothing

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After another process had linked patient B, `RevokeMandates` succeeded, B's mandate stayed active, and the next session uploaded 4 updates. `LinkPatient` also succeeded while B had a pending revocation, which no session then sent.
- **Cause:** Only sessions reported [a changed pairing](relinked-device-trains-for-previous-patient.md). `mobile.Device.LinkPatient` checked the revocations of the patient in memory, not of the one in `device.json`.
- **Fix:** `SyncMandates` and `RevokeMandates` return `ErrDeviceUnlinked`, and Python raises a `NoMandateError`. The previous patient's revocation is still sent. `LinkPatient` also checks the stored patient. A second tester found that Python at first omitted the check for an offline revocation. A third found that the added check hid the `UnavailableError`, so the error now has both classes and both messages.
- **Test:** `TestStaleDeviceNeitherConfirmsNorDiscardsTheNextPatientsRevocation`, `test_calls_fail_after_another_patient_is_linked` and `test_unlinked_device_retries_its_pending_revocation_and_stops`.
- **Cost:** One more file read per call. If the device file exists but is unreadable, an acknowledged revocation returns an error.
