# `--standardize` is accepted on a researcher's own trained model

- **Status:** open. Its case fails on cluster version 4, and no fix was tried. The case's set-up now uses `Participant`, because `wrap_client` is removed.
- **Found by:** An independent tester, a model.
- **Symptom:** A study began with another study's trained version. `study statistics --standardize` gave no warning, and the accuracy fell from 1.00 to 0.77.
- **Cause:** `HasTrainedWeights` recognizes such a model only by an earlier standardization, and nothing marks a version's file as trained.
- **Test:** `TestKnownBugTrainedVersionOfAnOwnModelCountsAsUntrained`, an expected failure.
