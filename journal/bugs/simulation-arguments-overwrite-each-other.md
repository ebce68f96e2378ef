# Two arguments of `study simulate` overwrite each other

- **Status:** fixed, and never released
- **Found by:** an independent tester, which was a model.
- **Symptom:** `--sweep terms.privacy.epsilon=1,2 --sweep 'terms.privacy={epsilon: 8}'` ran trials at ε = 8 whose settings also named 1 and 2. With one file for `--output` and `--report`, the report replaced the model.
- **Cause:** Only equal sweep keys were refused, and output paths were not compared.
- **Fix:** Both are refused before the first trial.
- **Test:** `TestSimulateRefusesASweepThatOverwritesAnother` and `TestSimulateRefusesOneFileForTheModelAndTheReport`.
