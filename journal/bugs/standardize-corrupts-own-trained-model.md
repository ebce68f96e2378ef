# `--standardize` is accepted on a researcher's own trained model

- **Status:** fixed for versions of the researcher's studies. The case's set-up uses `Participant`, because `wrap_client` is removed.
- **Found by:** An independent tester, a model.
- **Symptom:** A study began with another study's trained version. `study statistics --standardize` gave no warning, and the accuracy fell from 1.00 to 0.77.
- **Cause:** `HasTrainedWeights` recognizes such a model only by an earlier standardization, and nothing marks a version's file as trained.
- **Fix:** `--standardize` compares the initial model with the versions of the owner's earlier studies of the same size: all by hash, and the latest by their parameters, because a saved file lacks the optimizer's state.
- **Failed attempt:** A hash of the initial parameters in the metadata, which every version inherits. It passed the case, but version 0 was no longer the submitted file, on which two existing tests rely, and it missed studies of earlier releases.
- **Rejected:** A mark from `model get` would give the file another hash than the ledger's. A mark from the coordinator would change the header between versions.
- **Test:** `TestStandardizationRefusesATrainedVersionOfAnotherStudy`.
- **Cost:** The command downloads up to 101 models of each such study. Nothing distinguishes weights that were trained elsewhere from random ones.
