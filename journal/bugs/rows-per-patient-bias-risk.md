# A patient's rows count less the more there are

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** Person-period rows gave a mean risk of 0.115, where 0.044 is observed.
- **Cause:** An update was the mean over a patient's rows, and had the weight 1.
- **Fix:** Every row has the same weight: [Row weighting](../decisions/row-weighting.md). [Small private studies](small-cohort-weights-patients-equally.md) were fixed later.
- **Test:** `TestDefaultModelPredictsTheObservedRiskWithSeveralRowsPerPatient`.
- **Cost:** A private built-in model has one more parameter.
