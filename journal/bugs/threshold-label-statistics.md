# Statistics of a label's compared column report every value as missing

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** `--column hba1c=4:14` gave 3 of 3 values missing.
- **Cause:** devices hold only `false` and `true` for that column, and the command accepted a range.
- **Fix:** a range for any column of text is refused before a round is paid, as are categories that the column cannot have.
- **Test:** `TestOnlyAColumnOfNumbersHasARange` and `TestStudyWithoutASampleRunsFromStatisticsToEvaluation`. The case failed without the fix.
  Both tests fail if `CheckNumericColumn` refuses nothing.
- **Cost:** none.
