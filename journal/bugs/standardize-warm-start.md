# `--standardize` is accepted under a trained initial model

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** accuracy fell from 1.00 to 0.77.
- **Cause:** the check only compared the head with version 0.
- **Fix:** the command refuses a built-in model whose biases are not 0, and any other model with an earlier standardization. Trained weights of a researcher's own model cannot otherwise be told from random ones.
- **Test:** `TestTrainedInitialModelIsRecognized`. The case failed without the fix.
  That test passes if the command ignores the result, so `TestStudyWithoutASampleRunsFromStatisticsToEvaluation` now requires the refusal, and fails without it.
- **Cost:** none.
