# `safe-to-stop --wait` checked the files only at its start

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** By the code, it could miss a file that was deleted during the wait.
- **Cause:** All polls shared one check.
- **Fix:** A poll that finds no obstacle is confirmed by one with a new check.
- **Test:** `TestSafeToStopFindsAFileThatIsDeletedDuringTheWait` and `TestSafeToStopWaitsForACheckThatOutlastsItsTimeout`.
  Without the confirming check, the first fails and the second passes.
- **Cost:** One more check after a wait.
