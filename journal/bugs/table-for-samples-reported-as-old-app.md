# A device with a table for a study of samples reported "app too old"

- **Status:** fixed
- **Found by:** a model that tested samples.
- **Symptom:** `device run --data FILE.csv` made the portal ask the patient to update the app, and the researcher saw the same cause.
- **Cause:** a missing sample store counted as missing code.
- **Fix:** it counts as unavailable data. The device's own message names the health export that it needs. A Python device has no store in any version, and still reports its app.
- **Test:** `TestDeviceWithoutASampleStoreReportsUnavailableData`.
