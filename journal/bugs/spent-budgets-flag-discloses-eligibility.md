# `privacy_budgets_spent` discloses whether one patient is eligible

- **Status:** fixed
- **Found by:** a tester (a model), before the change was released.
- **Symptom:** the flag was set, and no round opened, exactly if the last of 120 patients was eligible.
- **Cause:** the rule counted the mandates with budget left, which are those of the ineligible patients.
- **Fix:** a study whose counts are withheld never gets the flag. A rule from public values cannot tell spent budgets from patients who are offline, and would stall training.
- **Test:** `TestSpentBudgetsStopTrainingOnlyWithoutCriteria`, which fails without the fix.
- **Cost:** such a study without a version limit keeps opening and aborting rounds, as in 1f132b5. That costs no budget or payment.
