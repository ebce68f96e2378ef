# A second approval in one round retires mandates at once

- **Status:** open
- **Found by:** a reviewer, a model, as the remainder of [another bug](lower-budget-empties-open-round.md).
- **Symptom:** One approval leaves patients without budget, and a second one lowers the charge. The open round then excludes their updates.
- **Cause:** Deferred retirements are derived from the current terms, so they must apply before a lower charge could cancel them.
- **Fix:** None was attempted. It needs a stored set of deferred retirements.
- **Test:** The variant "lower charge" of `TestLowerBudgetAppliesFromTheNextRound` asserts this behavior. One script with real processes did not reproduce it.
- **Cost:** None.
