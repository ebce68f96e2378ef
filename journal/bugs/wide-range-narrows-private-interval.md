# A private fit has a narrow interval around no effect, if a column fills little of its range

- **Status:** partly fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Creatinine of 1.05 ± 0.3 under the range 0 to 15 had an odds ratio of 1.22 (0.98 to 1.51), where the pooled one is 3.83. No interval of 40 covered the truth.
- **Cause:** The almost constant input is collinear with the intercept. That direction is below the noise, but lies mostly along the intercept, so `computeVariance` gave the slope too small an allowance.
- **Fix:** `measureInput` tests each input's variance against its noise. A number below 3 deviations gets a dash, and so does the intercept. `computeStartVariance` adds the intercept's part of the start's error.
  If the moments contradict the assumed center or scale, the slope's interval grows without bound toward that limit, the other intervals allow for its confounding, and a note names the column.
- **Failed attempts:** A dash alone printed intervals just where noise had raised the variance, which covered 60%, and 88% with a fixed allowance. It also left the other columns unadjusted: a correlated age was covered in 21 of 95 fits.
  Testing the variance only about the noisy mean printed 3 wrong intervals in 40 studies of 150 patients. Taking a variance below 0.5 for a wrong scale, with an allowance that fell more slowly, doubled the intervals of standardized lognormal columns.
- **Test:** `TestPrivateSlopeOfAColumnThatFillsLittleOfItsRangeIsWithheld`, `TestPrivateIntervalOfAColumnNearTheNoiseCoversTheTruth` and `TestPrivateIntervalAllowsForANarrowConfounder`.
- **Cost:** Beside such a column, the other intervals are about five times wider, until it has a narrower range. Near the limit, an interval can be too wide to be of use.
- **Remains:** Where noise alone lets a few fits pass a test, those few cover less often. [The measurements](../measurements/reference-inference.md#after-the-fixes) have two such settings.
- **Expected failure:** That of [strong categories](strong-category-narrows-private-interval.md) shows the same selection by noise. No test has the setting of hazards in which 7 of 14 intervals covered.
