# An AUC from a histogram is printed as exact

- **Status:** fixed
- **Found by:** a tester (a model), before the change was released.
- **Symptom:** 0.789 with a margin of 0, for a pooled 0.838. With privacy, the margin covered as few as 22% of simulated rounds.
- **Cause:** pairs in one bin count as ties. The margin allowed for that only with noise, and only by half.
- **Fix:** the margin always adds the largest possible effect of those pairs.
- **Test:** `TestMarginOfTheAUCCoversAnyOrderWithinABin` and `TestMarginsCoverPrintedEvaluations`. Both fail without the fix.
- **Cost:** the margin of a private AUC is wider.
