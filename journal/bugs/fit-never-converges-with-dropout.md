# Without privacy, a fit never converges if its contributors differ between rounds

- **Status:** partly fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With 5% dropout, or more patients than `cohort_size`, `study coefficients` paid 12 rounds and reported "NOT converged".
- **Cause:** `hasConverged` required a Newton decrement of at most 0.01, but each round's sample has another optimum.
- **Fix:** The definition has the previous round's decrement. Once the decrement no longer halves, the rule of a private fit applies: the step's error of the second order must be below half a standard error.
  With constant contributors it keeps falling, so their results are as exact as before.
  If the decrement rises, the next start takes half the step. Without that, one of three cohorts of half the patients still did not converge on a cluster, probably because two halves alternated.
  In `study simulate`, six predictors and 300 of 1,500 patients then converged in 40 of 40 instead of 18, and ten predictors and 300 of 600 in 40 instead of 6.
- **Test:** `TestFitConvergesIfTheContributorsDifferBetweenRounds`, and `TestFitConvergesIfTwoCohortsAlternate`, in which 38 of 40 converge, and 17 without the half step.
- **Remains:** A cohort with few records per coefficient, drawn from many more patients, may still not converge, because one step is then inexact.
- **Expected failure:** `TestKnownBugFitOfSmallCohortsFromManyPatientsDoesNotConverge`. With 40 new patients in each round, 20 of 20 fits do not converge. Before [each coefficient's step was checked](shortened-step-converges.md), 14 did not.
