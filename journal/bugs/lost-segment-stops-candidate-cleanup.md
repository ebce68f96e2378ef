# A lost segment of versions stopped the deletion of a study's ended candidates

- **Status:** fixed
- **Found by:** a model that read the code. Restored replicas on real processes logged the error.
- **Symptom:** a replica whose cleanup had not passed the lost versions kept the unpublished models of that study's later rounds on its disk. No read serves them.
- **Cause:** the cleanup returned at the first round that it could not look up.
- **Fix:** it keeps the files of a round whose row or version is in a lost segment, and continues.
- **Test:** `TestCleanupPassesALostSegmentOfVersions` fails without the fix.
- **Cost:** an unpublished model of such a round stays on the disk.
