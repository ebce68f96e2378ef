# A replica with an unreadable file exited at every start

- **Status:** fixed
- **Found by:** the independent tester that followed up leads, a model.
- **Symptom:** With EIO from a log segment or a table, the replica never rejoined.
- **Cause:** Only checksum failures counted as damage.
- **Fix:** A start repeats a load that fails with EIO from a read, and treats a second failure as damage.
- **Test:** `TestOnlyPersistentReadFailureAtStartIsQuarantined` failed without the fix.
- **Cost:** Intact data may be set aside after transient errors, but only [while a majority serves](transient-read-errors-stop-cluster.md). Quarantined data is kept.
