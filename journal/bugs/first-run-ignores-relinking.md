# A Go app that created its device file in the same process trains for the previous patient

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** An app called `CreateDevice` and `LinkDevice`, set `Device.Pairing`, and ran. After `device link` to another patient and `device revoke --all`, it contributed to 7 more versions.
- **Cause:** [The check of the pairing](relinked-device-trains-for-previous-patient.md) applied only to a key that `LoadDevice` had read from a file with that pairing. Python's `LinkedPatient` always reads its pairing from the file.
- **Fix:** Every key of a device file has the path of that file. A pairing that exists only in memory is valid until the file has another.
- **Test:** `TestKeyThatPrecedesThePairingDetectsAnotherPatient`.
- **Cost:** A program can no longer use a linked device file's key for another patient.
