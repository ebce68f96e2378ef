# Under terms of 1f132b5, `hour = 6` does not select `06`

- **Status:** fixed
- **Found by:** a tester, a model, as part of [another bug](numeric-column-compared-as-code.md).
- **Symptom:** An upgraded device compares the cell `06` as a code, where 1f132b5 compared it as a number.
- **Cause:** Those terms do not say whether a column holds numbers or codes, and `01882` must differ from `1882`.
- **Earlier attempts, in format 1:** None is safe. The signed bytes of `hour = 6` from 1f132b5 have the same form as those of a current `dx = 1882`. An attempt to compare every such integer by value failed `TestTermsCompareANumericColumnOfTheModelByValue` and `TestIntegerIsQuotedInADeclaredColumnOfCodes`, and would read records with `01882` that the patient has not signed for. The model cannot decide either, because a device evaluates eligibility without it. An amendment to `hour >= 6` and `hour <= 6` selects the cell.
- **Fix:** [Typed columns](../decisions/typed-columns.md). With the type `number`, `06` is 6. In format 1 that cell is ambiguous, and now meets neither `= 6` nor `!= 6`.
- **Test:** `TestEligibilityAndRoundsSelectOnlyValidCells` and `TestTermsCompareANumericColumnOfTheModelByValue`.
- **Cost:** A running study selects the cell only after an amendment that patients sign.
