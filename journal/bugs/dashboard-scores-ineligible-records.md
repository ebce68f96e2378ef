# `study dashboard --evaluation-data` ignores the eligibility criteria

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** the dashboard plotted an accuracy of 0.5 for a version that scored 1 on the eligible rows of the same file.
- **Cause:** it loaded the file without the criteria, unlike `fleet --test-data`.
- **Fix:** it applies the criteria that the study has when the command starts.
- **Test:** `TestDashboardScoresEligibleRecordsAndShowsNotesOfResult`, which fails without the fix.
- **Cost:** the file needs the criteria's columns.
