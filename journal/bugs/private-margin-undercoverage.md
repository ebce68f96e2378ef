# The 95% margins of private figures cover too few

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** 82% of printed means and 73% of deviations, with 100 patients. With 20, a simulated mean had 36%.
- **Cause:** a ratio was linearized at its noisy count, and printing only significant counts selects rounds with positive noise. Reconciled counts kept the margins of the observed ones.
- **Fix:** each margin also covers Fieller's interval, conditional on that selection, and computed from the observed sums. A standardization keeps its formula, because stored models depend on it.
- **Test:** `TestMarginsCoverPrintedStatistics` and `TestMarginsCoverPrintedEvaluations`, which fail without the fix. With 20 to 2,000 patients and values at the ends of their range, each setting covers at least 96.6%, and each figure at least 94.4%. `TestMarginsCoverThePooledValueIn95PercentOfRounds` now accepts a mean of 94 to 98% instead of 93 to 97%, because evaluations reach 97.03%.
- **Cost:** wider margins for small counts.
