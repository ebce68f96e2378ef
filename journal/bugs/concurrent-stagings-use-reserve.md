# Concurrent writes used the disk reserve

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Three models were stored where one fitted.
- **Cause:** The check of free space ignored writes in progress.
- **Fix:** The model store and the segment store each add their writes in progress. They do not count each other's, or a snapshot's. A repair writes at most 64 MiB of segments at once.
- **Test:** `TestDiskSpaceCheckCountsWritesInProgress`. It fails without the fix. The case also passed one run before the fix.
- **Cost:** A write that just fits can be refused while another finishes.
