# On a slow link, a device never reads its patient's other charges

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** With a round trip of 3 s to the ledgers, three published versions include a patient who signed for two: one from an old phone, and from the current phone one before and one after a restore.
- **Cause:** [The optional read](restore-forgets-own-charges.md) was canceled after 5 s, which is less than a new connection and a call need.
- **Fix:** Training still starts after that timeout, but the read continues. Its result raises the count, unless that has changed since the turn's charge. The count [still lacks the other charges](unread-charges-cancel-lost-charges.md) if a Go turn is shorter than twice the read, or if a Python process exits before the response.
- **Test:** `TestReadThatEndsDuringTrainingRaisesTheSpentBudget` and `test_read_that_ends_after_its_deadline_raises_the_spent_budget`.
- **Cost:** After its upload, a Go turn waits for the read, which lasts at most 20 s and half of the turn. A response that already includes the turn's charge counts it twice, until the count reaches the budget.
