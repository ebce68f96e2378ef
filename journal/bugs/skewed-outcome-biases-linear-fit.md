# A private linear fit of a skewed outcome is too low

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A treatment that doubles a lognormal cost had an effect of 1.34 ± 0.08 instead of 1.65. No interval of 100 covered it.
- **Cause:** Devices clamped each residual to 2 scales of the label. That is Huber's estimate, which differs from least squares if the spread of skewed errors depends on a predictor.
- **Fix:** Devices clamp only the outcome, to its stated range, and the record's weight allows for any outcome in it. A label without a range is refused, because a range from its scale would cut off the tail.
- **Rejected, by argument:** A warning from the share of clamped residuals. Normal errors have up to 5% too, and noise hides a share whose bias is several standard errors.
- **Test:** `TestPrivateLinearFitOfASkewedOutcomeCoversTheDifferenceOfTheMeans` and `TestPrivateLinearFitClampsItsLabelOnlyToAStatedRange`.
- **Cost:** Margins grow with the range: 1.8 times for normal errors in about ±3 deviations, and 4 to 6 times for that cost in 0 to 100.
  The unreleased `coefficients/1` changed, so it [needed a new kind](regression-kind-changed-meaning.md).
