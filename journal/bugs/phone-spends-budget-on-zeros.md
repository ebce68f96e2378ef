# The phone library spends budget on rounds that it cannot serve

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Charged zeros in every round without a `Trainer`, and in `study evaluate --classes` of a model that is not built in.
- **Cause:** Both conditions were found after the charge.
- **Fix:** `Participant.CheckRound` precedes the charge. The phone library and `device run` skip such rounds. A phone answers that evaluation with `--basic`.
- **Test:** `TestSessionWithoutATrainerSkipsAnOwnModel`.
  The test fails if the phone library sets no `CheckRound`.
  `TestEvaluationOfTheClassesOfAnOwnModelIsRefusedBeforeTheCharge` covers `--classes`, and `TestModelThatIsNotBuiltInIsRefusedBeforeTheCharge` covers `device run`. Each fails without its check.
- **Cost:** These devices parse the model twice in a turn.
