# With a lost segment of versions, `backup` omitted intact models

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** "no replica had an intact copy" of models that every replica had.
- **Cause:** `GetModel` needed the version's row, and its `data_loss` counted as the loss of the model.
- **Fix:** reads and repairs of a model take its hash and round from the version's record if the row is lost.
- **Test:** `TestBackupHasTheModelsOfALostSegmentOfVersions`.
  It fails without the fallback to the version's record.
- **Cost:** each such read hashes one segment of manifests.
