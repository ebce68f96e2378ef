# Intervals of collinear columns missed a strong effect

- **Status:** fixed
- **Found by:** a model that varied the effect in the test of [correlated columns](correlated-columns-keep-their-start.md).
- **Symptom:** at a correlation of 0.995 and 3,000 patients, private 95% intervals covered a slope of 1.6 in 70 to 74% of 150 studies, and one of 2.5 in 10 to 18%.
- **Cause:** the variance assumed an error of 0.8 in the start, but training spreads the whole effect over collinear columns, so the error grows with it.
- **Fix:** the assumed error is the norm of the slopes, and at least 0.8. The same studies have 98%. [The decision](../decisions/inference.md#collinear-columns-and-repeated-rows) has the alternatives.
- **Test:** `TestIntervalsOfCorrelatedColumnsAreWithheldOrCoverTheTruth`.
- **Cost:** the margins of common hazards are 7% wider, and their coverage is 97.5% instead of 97.2%.
