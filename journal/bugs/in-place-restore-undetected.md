# A restore of the changed files in place was not detected

- **Status:** fixed
- **Found by:** the independent tester of the ledger, a model.
- **Symptom:** After `rsync -a --inplace` from an older copy, a replica voted as if intact, and an acknowledged revocation was lost.
- **Cause:** The fingerprint covered only metadata that an overwrite keeps.
- **Fix:** The watermark holds the time of its own write. A change time more than 20 ms after that, or after the modification time, marks the directory as a copy.
  A restore that skips the watermark leaves it beyond the log, which is damage. A log without a watermark shows only a restore that sets modification times.
  The segment's own change time would not do, because a torn write also advances it.
- **Test:** `TestRestoreOfChangedFilesInPlaceIsSuspected` failed without the fix. `TestDelayedWriteIsNoOverwrite` guards against a false suspicion.
- **Cost:** None beyond the [watermark](damaged-log-tail-taken-as-torn-write.md). Volume snapshots remain undetectable locally.
