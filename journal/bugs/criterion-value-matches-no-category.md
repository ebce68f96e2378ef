# A `!=` criterion with a misspelled category excludes nobody

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** `sex != f` selected all 5 rows.
- **Cause:** only `=` was checked against the categories, and only ASCII quotes were removed.
- **Fix:** `Spec.CheckCriterion` checks both operators, and `ParseCriterion` removes typographic quotes.
- **Test:** `TestComparisonsThatCannotMatchAreRefused` and `TestCriterionHasOneValue`. The case failed at 1f132b5.
  The first test fails if `CheckCriterion` accepts a value that matches no category.
  The second fails without `valueListPattern`.
- **Cost:** none.
