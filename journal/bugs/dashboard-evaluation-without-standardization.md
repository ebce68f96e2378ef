# `--evaluation-command` gets a model with the wrong mean and scale

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** The dashboard plotted an accuracy of 0.51 where the file from `model get` gave 1.0.
- **Cause:** The command got the ledger's file, without the result of `--standardize`.
- **Fix:** Evaluation, the download and `model get` all use `train.ExportModel`.
- **Test:** `TestDashboardShowsOwnResultsAndEvaluatesStandardizedModel` requires that the files are equal. It fails without the fix.
- **Cost:** None.
