# `SyncMandates` outlasts its deadline while `FILE.columns` is locked

- **Status:** fixed
- **Found by:** a tester, which is a model. It is a regression of [another fix](linked-device-trains-removed-column.md).
- **Symptom:** While another process held the lock, `device run --window 4s` with 3 mandates took 60 s and sent no update. With `"studies": null` in the file, it panicked.
- **Cause:** Each synchronization waited 10 s for the lock twice per mandate, even if it had nothing to write.
- **Fix:** Go locks only to change an entry, as Python does. In both, each of the two passes waits at most 1 s for all mandates. Go reads `null` as no entries.
- **Test:** `TestRecordedColumnsNeedNoLock` and `TestColumnsFileMayHaveNullStudies`, which failed without the fix.
- **Cost:** After a longer wait, only the next synchronization, revocation or participant records the columns.
- **Later:** the stored columns and their Go tests were [replaced](../decisions/readers-without-columns.md).
