# A backup's `lost_model_count` omitted the models that no segment lists

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** after [the loss of all segments with their hashes](unlisted-models-are-not-copied.md), a backup lacked 64 models and reported 0.
- **Cause:** the count was the length of a list of hashes.
- **Fix:** a snapshot's index stores the number of versions. The count includes those that no snapshot or record of the backup lists.
- **Test:** `TestBackupCountsTheModelsThatNoSegmentLists`, on real processes, fails without the fix.
- **Cost:** two more fields in the unreleased backup format 2. An unlisted rollback counts even if the backup has its source's model.
