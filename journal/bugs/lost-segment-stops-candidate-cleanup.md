# A lost segment of versions stopped the deletion of a study's ended candidates

- **Status:** fixed
- **Found by:** a tester (a model), on real processes. It was a regression of [restoring such a segment's models](lost-version-segment-loses-model-copies.md).
- **Symptom:** after a restore, each replica kept the unpublished models of that study's later rounds on its disk. No read serves them.
- **Cause:** the cleanup returned at the first round that it could not look up.
- **Fix:** it keeps the files of a round whose row or version is in a lost segment, and continues.
- **Test:** `TestCleanupPassesALostSegmentOfVersions` fails without the fix. The tester's script passes with it.
- **Cost:** an unpublished model of such a round stays on the disk.
