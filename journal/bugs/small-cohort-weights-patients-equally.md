# A small private study weights patients equally unless it knows that they have several rows

- **Status:** fixed
- **Found by:** a simulation. It is the remainder of [another bug](rows-per-patient-bias-risk.md).
- **Symptom:** With 200 patients, `ranges` and person-period rows, the mean predicted risk was about 2.5 times the observed one.
- **Cause:** Sums over rows relied on an adaptive clip norm, which was off below a cohort of about 320, with a `clip_norm`, and with `reports_clipping: false`.
- **Fix:** Devices train a common scale of their sums, at every cohort size: [Row weighting](../decisions/row-weighting.md#a-trained-scale). `fedavg` remains the mean of the patients' models.
- **Test:** `TestSmallCohortPredictsTheObservedRiskWithAnyRowCount`.
- **Cost:** One more parameter.
