# A private fit has a narrow interval around no effect, if a column fills little of its range

- **Status:** mostly fixed. A column near the limit can still get a wrong interval.
- **Found by:** An independent tester, a model.
- **Symptom:** Creatinine of 1.05 ± 0.3 under the range 0 to 15 had an odds ratio of 1.22 (0.98 to 1.51), where the pooled one is 3.83. No interval of 40 covered the truth.
- **Cause:** The almost constant input is collinear with the intercept. That direction is below the noise, but lies mostly along the intercept, so `computeVariance` gave the slope too small an allowance.
- **Fix:** `findConstantInputs` tests each input's information about its own mean against the noise. A slope that fails gets a dash, and so does the intercept.
  One that passes, with under half of its assumed variance, gets an allowance for a far start. That raised the coverage near the limit from 60% to 88%.
- **Failed attempt:** A limit of 4 deviations of the noise instead of 3, without that allowance, removed 3 of 7 wrong intervals.
- **Test:** `TestPrivateSlopeOfAColumnThatFillsLittleOfItsRangeIsWithheld`.
- **Cost:** More dashes. Under the range 0 to 5, 22 of 37 simulated fits now have one, where 35 intervals had covered the truth. With the automatic standardization, that skewed column's interval is 36% wider.
- **Remains:** An interval is printed more often if noise raises its column's information, which also shortens the step. `TestKnownBugPrivateIntervalOfAColumnNearTheNoiseMissesTheTruth` has the 88%.
  In `study simulate` with 150 patients, 2 of 19 converged fits still printed a wrong interval, where all had.
