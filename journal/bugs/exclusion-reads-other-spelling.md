# An exclusion selects another spelling of its value

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** On a column that only a criterion reads, `smoker != current` selects a device's cell `Current`, without an error. So does the value with quotes or an invisible character in the cell, and the cell `-`. A quoted criterion with an invisible character likewise selects the plain cell, as does one with a doubled space, or a typing error that no sample contradicts.
- **Cause:** `!=` compares exactly, as the manual says. The terms do not list the column's values, so a device cannot distinguish a misspelling from another value.
- **Earlier attempts, in format 1:** [Partial](exclusion-selects-spreadsheet-errors.md). Ignoring or refusing every other letter case would omit the genotypes `Aa` and `aa` under `genotype != AA`, and `-` is a result in a column of tests. A complete fix needs the column's values in the signed terms. Quotes and invisible characters in cells were not attempted.
- **Fix:** [Typed columns](../decisions/typed-columns.md). Terms list the values, and any other cell meets no criterion. Without a list, and in format 1, a similar spelling meets neither `=` nor `!=`.
- **Test:** `TestEligibilityAndRoundsSelectOnlyValidCells`, and the vectors of `model/cells`.
- **Cost:** A typing error or a synonym is excluded only by a list. The terms' text output says where there is none. Without one, `genotype != AA` no longer selects `Aa`.
