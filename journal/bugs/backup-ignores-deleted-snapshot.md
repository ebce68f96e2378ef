# `backup` reported success without a file of its snapshot

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** later runs exited with 0, and `restore` failed.
- **Cause:** only `records/` and `models/` were checked for deleted files.
- **Fix:** `backup` and `backup extend` fail unless the state, the index and the segments of every snapshot exist.
- **Test:** `TestBackupFailsWithoutAnyFileOfItsSnapshot`.
  It fails without `checkFilesExist`.
- **Cost:** one `stat` for each segment. The operator must start a new directory, as after a deleted file of records.
