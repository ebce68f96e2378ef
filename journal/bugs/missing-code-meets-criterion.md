# `-999`, `999` and `Y` made a row eligible

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** A round read 23 rows instead of 20 under `chol < 200`, `age >= 18` and `pregnant != yes`.
- **Cause:** Only the columns of the model were checked for undeclared codes, and `!=` accepted any other text.
- **Fix:** [Typed columns](../decisions/typed-columns.md). A criterion's column has missing codes or values in the terms. Format 1 implies them from the constant.
- **Test:** `TestEligibilityAndRoundsSelectOnlyValidCells`, and the vectors of `model/cells`.
- **Cost:** Without a sample or a stated declaration, `steps >= 100` leaves out a true 999.
