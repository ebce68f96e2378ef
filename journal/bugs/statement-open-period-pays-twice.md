# The statement of an export paid its last version twice

- **Status:** fixed
- **Found by:** the independent tester that checked a record of clients' requests, a model.
- **Symptom:** A version in the export's last record was paid, and again by the period that began at the stated end.
- **Cause:** The stated end excluded the last record's time, but versions with that time were counted.
- **Fix:** A replay credits a version only once a record with a later time follows, and the command says how many it left to the next period. Ending one millisecond later would lose a later version with the same time.
- **Test:** `TestRandomLedgersVerifyAndPayEachVersionOnce` failed without the fix.
- **Cost:** The statement of an export that ends with a version no longer pays that version.
