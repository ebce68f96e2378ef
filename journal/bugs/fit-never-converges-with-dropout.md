# Without privacy, a fit never converges if its contributors differ between rounds

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With 5% dropout, or more patients than `cohort_size`, `study coefficients` paid 12 rounds and reported "NOT converged".
- **Cause:** `hasConverged` required a Newton decrement of at most 0.01, but each round's sample has another optimum.
- **Fix:** The definition has the previous round's decrement. Once the decrement no longer halves, the rule of a private fit applies: the step's error of the second order must be below half a standard error.
  With constant contributors it keeps falling, so their results are as exact as before.
- **Test:** `TestFitConvergesIfTheContributorsDifferBetweenRounds`.
- **Remains:** A cohort with few records per coefficient, drawn from many more patients, may still not converge, because one step is then inexact.
