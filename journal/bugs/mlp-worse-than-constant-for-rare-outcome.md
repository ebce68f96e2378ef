# A private MLP predicts a rare outcome worse than a constant

- **Status:** fixed
- **Found by:** a simulation.
- **Symptom:** With 20,000 patients and an outcome of 0.5%, the default `mlp` had 1.43 times the loss of the true risks. The prevalence alone has 1.12 times.
- **Cause:** `tau` was 8 times the noise, and shortened the small steps. The network also imitated the intercept with its random hidden units.
- **Fix:** The optimizer of linear models, and smaller initial weights: [Rare outcomes](../decisions/rare-outcomes.md#the-mlp).
- **Test:** `TestDefaultMLPFitsARareOutcome`.
- **Cost:** A strongly nonlinear risk is learned a little more slowly from 2,000 patients.
