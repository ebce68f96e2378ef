# One call of `fit` that never returns spends the whole privacy budget on zeros

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** `fit` ran twice, and 8 of 8 contributions were charged. Go did the same, and a phone started another call in each session.
- **Cause:** Each turn charged the budget, and then waited in vain for the earlier call.
- **Fix:** After a call has also outlasted one later turn, the device does not check in for the study until the call returns. It reports no status for that. In Go the slot now belongs to the `Patient`, so it spans a phone's sessions.
- **Rejected:** Stopping at once, which makes attendance depend on a training time just above one turn. Starting a second call, because trainers need not be safe for concurrent use, and a deadlock may hold a shared lock.
- **What failed:** In Python the device lost its appointment while it waited, and so could be selected twice in one round, with `conflicting_update` (1 of 10 runs). It now skips the round that it has answered with zeros.
- **Remains:** A model that makes training hang on certain records makes those devices absent, as a crash can. Code that fails, or returns too late, in every round still gets zeros and spends budget, because a model can cause that for chosen patients.
- **Test:** `TestHungTrainerCostsOneFurtherContribution`, which fails without the fix, and `test_hung_fit_costs_one_further_contribution`. The reproduction builds its client through `Participant`, because `wrap_client` is removed.
- **Cost:** A hung call costs two contributions, and the study gets no more from the device until its program restarts.
