# An unreadable table of the leader blocked every snapshot

- **Status:** fixed
- **Found by:** the independent tester that followed up leads, a model.
- **Symptom:** A new member never caught up, and the leader stayed ready.
- **Cause:** A read that failed with EIO only returned an error.
- **Fix:** Such a read of the database, by a snapshot or anything else, stops the replica. Its next start reads all database files, and quarantines them only if that fails too.
- **Test:** `TestReadFailureWhileRunningIsFatal` failed without the fix.
- **Cost:** A transient read error now costs a restart that reads the whole database.
