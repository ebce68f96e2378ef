# Go cannot read a `FILE.spent` that Python wrote

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** `device run` trained no study.
- **Cause:** Python wrote an empty `cluster_id` before the first charge, which Go refused.
- **Fix:** Python writes zeros, and Go accepts the empty text of existing files.
- **Test:** `test_spent_budget_follows_the_studys_name_in_a_form_that_go_reads`, which fails without the fix, and `TestSpentBudgetFollowsTheStudysName`.
- **Cost:** None.
