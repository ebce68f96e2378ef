# A private fit has a narrow interval around no effect, if a column fills little of its range

- **Status:** mostly fixed. A column near the limit can still get a wrong interval.
- **Found by:** An independent tester, a model.
- **Symptom:** Creatinine of 1.05 ± 0.3 under the range 0 to 15 had an odds ratio of 1.22 (0.98 to 1.51), where the pooled one is 3.83. No interval of 40 covered the truth.
- **Cause:** The almost constant input is collinear with the intercept. That direction is below the noise, but lies mostly along the intercept, so `computeVariance` gave the slope too small an allowance.
- **Fix:** `findConstantInputs` tests each input's information about its own mean against the noise. A slope that fails gets a dash, and so does the intercept.
- **Test:** `TestPrivateSlopeOfAColumnThatFillsLittleOfItsRangeIsWithheld`.
- **Cost:** More dashes. Under the range 0 to 5, 22 of 37 simulated fits now have one, whose intervals had covered the truth in 35.
- **Remains:** In `study simulate`, 2 of 19 converged fits of 150 patients printed a wrong interval, where all had. With three such columns and 3,000 patients, 5 of the 14 intervals that 35 fits printed were wrong.
  A limit of 4 deviations of the noise instead of 3 left 4 of those 7 errors. `TestKnownBugPrivateIntervalOfAColumnNearTheNoiseMissesTheTruth` is the expected failure.
