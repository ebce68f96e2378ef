# One damaged bit in the MANIFEST deleted intact tables

- **Status:** fixed
- **Found by:** an independent tester of the ledger, a model.
- **Symptom:** A single replica with a flipped bit in Pebble's MANIFEST refused to start, but had first deleted 67 to 90% of its state, the only copy of the compacted records.
  With peers, `quarantine/` lacked those tables. The case passed before the fix on the current code, whose log still covered the earlier state. The unit test failed.
- **Cause:** Pebble takes an invalid record for the end of the MANIFEST, opens the earlier state, and deletes the later tables. The replica compared that state with its log afterwards.
- **Fix:** The replica reads the state through a read-only database, and compares it with the log, before it opens the database for writing. That also covers a truncated MANIFEST.
  An invalid record that a valid one follows is damage even if the log has the missing entries, because the rows that list archived models are in no log. `restore` still reads such a copy.
- **Remainder:** A damaged last record cannot be told from a torn write. If the log continues the earlier state, the replica replays it, and Pebble deletes that record's tables.
- **Test:** `TestDamagedManifestDeletesNoTable` flips a bit, and truncates, at every fifth offset. `TestManifestWithAValidRecordAfterAnInvalidOneIsDamaged`.
- **Cost:** One read-only open at each start. A single replica with damage in the middle of its MANIFEST needs a restore, also where its log would have sufficed.
