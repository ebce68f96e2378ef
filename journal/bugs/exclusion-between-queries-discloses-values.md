# With `privacy: none`, two queries whose contributors differ by one patient disclose that patient's values

- **Status:** closed, as a [stated limit](../../docs/reference/privacy.md#without-privacy)
- **Found by:** a review by a model.
- **Symptom:** The sums before and after one patient's grant differed by 47.123, that patient's value. An exclusion gives the same pair, but now needs the reviewer. A researcher cannot remove a chosen patient alone, but one who recruits patients knows when each signs.
- **Cause:** Both results are exact, as promised for such a study, and a query needs no review.
- **Fix:** None keeps the promises. If a result equals the pooled records of its contributors, the results of the sets A and A ∪ {p} differ by the records of p. So the second must be inexact, leave out p, or be refused:
  - Noise is the private study, which is the default.
  - Leaving out p until 20 patients have joined does not help when p revokes or is absent, because p must then be left out.
  - Refusing a set within 20 patients of an earlier one refuses an ordinary second query after any dropout. The sets A, B and A ∪ B ∪ {p} still pass.
  - A training round, a rollback and another round disclose p's update in the same way. One query with `--bins 1000` also put each of 24 patients' values in its own bin, without saying whose it is.
- **Test:** `TestQueriesWithoutPrivacyDiscloseTheValueOfTheLatestPatient` shows it on real processes, without the reviewer's help.
- **Cost:** None. Patients sign this risk, and a reviewer approves the study.
