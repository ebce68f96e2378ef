# With an eligibility criterion, a second header in another column order is skipped, and columns are swapped

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** the means of `sys` and `dia` were both 111, for 141 and 81.
- **Cause:** only an identical header was recognized. Any other was dropped as an ineligible row, before a cell was validated.
- **Fix:** a criterion drops no row that may be a header: see [criteria-hide-renamed-header](criteria-hide-renamed-header.md), which replaced the first attempt. A cell such as `55 y` or `>89` under an ordering is an error, in Go and Python.
- **Test:** `TestNoValueOfAnUnsignedColumnIsLoaded`, a property over 3,000 generated and malformed tables, and `TestCriterionDropsNoHeaderAndNoNumberWithAUnit`.
  Both fail if only an identical header is recognized.
- **Cost:** none.
