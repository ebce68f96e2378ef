# `--max-records` without privacy changes the estimates

- **Status:** fixed in the manual
- **Found by:** An independent tester, a model.
- **Symptom:** With one record for each device, a slope was 0.771 ± 0.262, where statsmodels and the default have 0.419 ± 0.233.
- **Cause:** The flag bounds each device's sums, which needs a lower weight for extreme predictors. The manual listed that only for private studies, and promised the results of statsmodels for all others.
- **Fix:** The manual states what the flag does. Removing the weight would remove the bound, which is the flag's purpose.
- **Test:** None, because no code changed.
- **Cost:** None.
