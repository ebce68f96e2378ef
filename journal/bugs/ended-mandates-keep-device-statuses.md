# The device statuses of ended mandates stayed in the database

- **Status:** fixed
- **Found by:** a model, from the code.
- **Symptom:** "Not eligible" stayed on every replica after a revocation or an expiry, until a later grant of that patient replaced it. No read returned it.
- **Cause:** Nothing deleted a row, because that would have slowed down revocations.
- **Fix:** The key of a row includes its grant position, so no entry writes the row of an ended mandate again. Each replica deletes such rows at its start and then hourly, outside apply. As with any deleted row, the bytes leave its files at a later compaction.
- **Test:** `TestOnlyReportsOfActiveMandatesSurviveTheCleanup`. No test covers the hourly timer.
- **Cost:** One scan of the statuses per hour and replica, which was not measured. A revocation does no more work.
