# The dashboard shows a result without the notes on training records and omitted devices

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** it showed training scores on 18 of 1,018 records, with neither of the notes that the command line prints.
- **Cause:** the notes that depend on the round and the model were written in the command line's output code.
- **Fix:** both get all notes from `train.QueryConditions`.
- **Test:** `TestDashboardScoresEligibleRecordsAndShowsNotesOfResult`, which fails without the fix. It checks the note on training records.
- **Cost:** two more ledger reads per result.
