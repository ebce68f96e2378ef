# One damaged `cluster` object made a whole archive unusable

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** With `cluster` or `format` damaged or deleted, `restore` failed although every record was intact and other sources had the description. The leader never replaced `cluster`.
- **Cause:** Opening a source required its description, and only `format` could show that the store answers. The leader wrote `cluster` once per session.
- **Fix:** A log without a description takes that of another source or of a cluster directory. Without `format`, a reader probes the store with `cluster`. The leader writes `cluster` and `leader` again each minute.
  The error for a corrupt `backup.json` says to move it away.
- **Tests:** `TestClusterDirectoryIsThatOfTheSelectedClusterInEitherOrder` and `TestDamagedBackupIsRefusedAndRestoresNothing`. The latter expected the restore to fail without `cluster`. It now expects that of `backup verify`, and every record from the restore.
  Only the tester's script covers the leader's rewrite.
- **Cost:** Two small writes a minute.
- **Remains:** If both objects are lost, the archive cannot be told from an unreachable one.
