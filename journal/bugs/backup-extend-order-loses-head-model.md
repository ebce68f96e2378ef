# The order of the survivors decided whether `backup extend` lost a study's latest model

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** the head model was lost if its only holder came before the survivor with its `Publish` record.
- **Cause:** a run copied only the models that the records so far named.
- **Fix:** a run keeps the other models that may be published in `candidates/`: staged files, computed derivations, initial models, and those of versions without a row or a record. A later run adopts those that it names, and deletes those whose version has another model. One dependence on the order remains, by reading the code: a derivation whose parent only a later survivor has needs a second run with its holder.
- **Test:** `TestGeneratedSurvivorsGiveOneResultInEveryOrderAndRepetition` and `TestStagedDerivationAndInitialModelWaitForTheirRecords`. The generated survivors have one study, and no uncommitted entries, ended mandates or bucket.
  Both tests fail if a run keeps no candidate.
- **Cost:** the candidates of a round that no survivor saw published stay in the backup. A restore ignores them.
