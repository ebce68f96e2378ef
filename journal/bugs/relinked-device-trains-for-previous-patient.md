# A running device trains for the previous patient after a new pairing

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After `device link` to another patient and `device revoke --all`, a running Go device and a running Python device each contributed to 20 more versions under the previous patient's mandate. 1f132b5 has it too.
- **Cause:** A `LinkedPatient` read the pairing once, and its mandates and revocations are stored by patient.
- **Fix:** Each reload of the mandates compares the device file's patient ID and device key with the object's. If they differ, or the file is unreadable, turns end without an upload. The session sends the previous patient's pending revocations, and then fails. The phone library has the same check, for two `Device` objects with one directory.
- **Test:** `TestTurnEndsWhenTheDeviceIsUnlinked`, `TestUnlinkedDeviceSendsItsPendingRevocationAndStops`, `TestSessionFailsAfterAnotherProcessLinksAnotherPatient` and `test_relinked_device.py`.
- **Cost:** One more file read per reload, about two per second in a waiting device. A program must keep its device file while it runs.
