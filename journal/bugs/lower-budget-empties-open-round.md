# A lower privacy budget applied to the round that was already open

- **Status:** fixed
- **Found by:** an independent tester of rounds, a model.
- **Symptom:** After an approval lowered `epsilon` during a round, 30 of 30 accepted updates were excluded and unpaid, although an open round must keep its terms.
- **Cause:** The approval at once retired every mandate without budget under the new terms.
- **Fix:** From cluster version 3, an approval during a round leaves those mandates to that round. Its publication, or else the next `OpenRound`, retires them. A second approval that lowers the charge was [another bug](second-approval-empties-open-round.md). A first attempt retired them in whichever record ended the round. It was dropped, because the receipt of a rollback would have shown mandate indexes to the owner.
- **Test:** `TestLowerBudgetAppliesFromTheNextRound`, whose first form failed without the fix. The naive model of the property tests has the new rule. The original script stops in its set-up, because the default `min_contributors` of its study is now 500. It ran with `min_contributors: 20`.
- **Cost:** The first `OpenRound` after an amendment reads the study's mandates once. An `OpenRound` record can have `retired`.
