# After a restore, a device charges its spent budget to another study

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A device spent one study's budget twice, and refused a study in which it never took part.
- **Cause:** `FILE.spent` was keyed by study ID, which a restore assigns again.
- **Fix:** It is keyed by the study's name. A count under an ID moves to the name at its next use, so a device must have run this release before the restore.
- **Test:** `TestSpentBudgetFollowsItsStudyThroughARestore` and `test_spent_budget_follows_its_study_through_a_restore` train before and after a real backup and restore, and fail with counts by ID. Two tests imitate a restore: `test_spent_budget_follows_the_studys_name_in_a_form_that_go_reads`, which fails without the fix, and `TestSpentBudgetFollowsTheStudysName`. The case's set-up needs `version_limit: 0` now, because a new private study stops one version before its budget ends. With that, it passes.
- **Cost:** `client.SpendingStore` takes a string. Libraries of 1f132b5 that share the file no longer see the counts.
- **The case's set-up:** An incomplete restore now suspends studies and grants. A copy that reconciles and reinstates passes. The tests above replace the case, as checked by another tester, a model.
