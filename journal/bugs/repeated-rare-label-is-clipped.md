# A rare label that all rows of a patient share is clipped

- **Status:** fixed, and never released
- **Found by:** a simulation, during the fix of [another bug](small-cohort-weights-patients-equally.md).
- **Symptom:** With 30 rows per patient, one label for all of them and an outcome of 5%, the predicted risk was 0.27 times the observed one, with 2,000 patients and with 20,000.
- **Cause:** Only the sums of patients with the outcome were clipped. They are too few to raise an adaptive clip norm in 34 versions.
- **Fix:** [A trained scale](../decisions/row-weighting.md#a-trained-scale), on which the other patients have no influence.
- **Test:** `TestDefaultModelPredictsTheObservedRiskWithSeveralRowsPerPatient`, with "equal rows with a rare outcome".
- **Cost:** One more parameter.
