# Samples stay on disk without a mandate

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** the blocks that a kill within `ClearSamples` left survived the last revocation. `device link` left the samples of the previous patient until the next run.
- **Cause:** a missing state file looked like a finished deletion, and `device link` did not know the store.
- **Fix:** blocks without a retained code start a deletion, and `device link` deletes the store.
- **Test:** `TestRevocationDeletesTheBlocksThatAKilledClearLeft`, `TestUploadHasOnlyTheSignedSamplesOfADayOldExport`.
