# A new build refused the backup of an earlier one

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** `backup` reported that the ledger lacks a record that it has.
- **Cause:** The check hashed an encoding that depends on the fields that a build knows.
- **Fix:** The backup's last record is parsed, and compared by value.
- **Test:** `TestBackupContinuesOneOfABuildWithAnotherEncoding`. It fails without the fix.
- **Cost:** Each run reads the previous run's segment.
