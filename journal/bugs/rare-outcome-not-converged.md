# The default private logistic model underestimates the odds ratios of a rare outcome

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** With 20,000 patients and an outcome of 0.5%, the log odds ratios were about 0.57 times the pooled ones.
- **Cause:** The gradients of a rare outcome shrink below `tau`, so the steps became short before the fit had converged.
- **Fix:** A `tau` that follows the noise, a higher rate, steps that shorten only after they reverse, and weights by input norm in place of clipping: [Rare outcomes](../decisions/rare-outcomes.md).
- **Test:** `TestDefaultCoefficientsMatchThePooledFitAtAnyPrevalence`.
- **Cost:** A new field of `FedAdam`. The `mlp` keeps its optimizer.
