# The dashboard's results table does not name its version

- **Status:** fixed
- **Found by:** a tester, who was a model.
- **Symptom:** An earlier evaluation stood under the button of the latest one.
- **Cause:** A selected version stays selected when a new result arrives, and only the state of a button showed which it was.
- **Fix:** The table's heading and the line above it name the version.
- **Test:** `TestDashboardScoresEligibleRecordsAndShowsNotesOfResult`.
- **Cost:** None.
