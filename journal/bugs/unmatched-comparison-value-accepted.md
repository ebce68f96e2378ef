# `study create` accepts a compared value that the sample contradicts

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** `pregnant != yes` excluded nobody, and `outcome = Died` was never true.
- **Cause:** only the categories of the model were checked.
- **Fix:** a text is refused for a numeric column. A value that the sample lacks is refused for the label, or if the column has another spelling of it, another kind of value, or two answers. Without a sample, nothing checks a column outside the model.
- **Test:** `TestValueThatTheSampleContradictsIsRefused`, `TestComparisonsThatCannotMatchAreRefused`.
  The first fails without the check of the sample, and the second if a numeric column accepts a text.
- **Cost:** a sample with several values of the label needs a row with the compared one.
