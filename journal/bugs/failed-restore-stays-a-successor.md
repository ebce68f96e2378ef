# A failed simultaneous restore made its competitor's log incomplete

- **Status:** fixed
- **Found by:** An independent tester, a model, by reading.
- **Symptom:** Of two simultaneous restores, one recorded itself and then failed. The next restore of the other counted it as a cluster that may have served, and `--discard` needed an archive that might not exist.
- **Cause:** The record stayed in `successors/`.
- **Fix:** The command deletes its records after that failure, unless an interrupted run has moved a file to the output directory. A repeated command records itself again before it publishes.
- **Test:** `TestFailedSimultaneousRestoreDeletesItsRecordUnlessItHasPublishedAFile`.
- **Cost:** The record stays if the access key cannot delete, or the command is killed first. The next restore then needs `--discard` or `--confirm-incomplete`.
