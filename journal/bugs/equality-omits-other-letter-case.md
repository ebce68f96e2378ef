# `= yes` omits a row with `Yes`, without an error

- **Status:** partly fixed
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes.
- **Symptom:** Without a sample, `diabetic = yes` selected one of the rows `yes` and `Yes`. A device with only `Yes` reported no eligible records. The researcher's result shows neither.
- **Cause:** Categories are compared exactly, and an undeclared one excluded its row. So did text that may be another spelling. `!= yes` omitted `0` likewise.
- **Fix:** In Go and Python, a cell that may spell a value that meets the criterion is an error, unless another criterion excludes its row. Go names the line and both spellings. Python names the signed one, because its errors hold no cell.
  No row becomes eligible, so signed terms keep their meaning.
- **Rejected:** Selecting the row. That widens signed terms, and `genotype = AA` would select `Aa`.
- **Failed attempt:** a2f99f6e also refused an initial under `=`. A tester, a model, had valid files refused for `mg` beside `m`, `lb` beside `L`, `A+` beside `A` and `CCU` beside `C`. `=` now refuses only another letter case, or another spelling of yes or no.
- **Test:** `TestSpellingVectors`, `test_other_spelling_of_a_matching_value_is_refused_as_in_go` and `TestOtherSpellingOfAComparedValueIsRefusedUnlessAnotherCriterionExcludesItsRow`.
- **Cost:** The device contributes none of its rows until the cell is corrected. Terms with `genotype = AA` need `values` that list `Aa`, and so new signatures.
- **Remains:** A synonym, a typing error or another number is still another value. Under `=`, so is an initial, or other spacing or quotes: `= Female` omits `F`. In a column of text, `hour = 6` with `06` and `dx = 1882` with the distinct code `01882` are the same input to any rule: only `type: number` tells them apart.
- **Expected failure:** `TestKnownBugEqualityOmitsARowWithAnInitialWithoutAnError`.
