# At the default ε, a researcher guesses 56% of a balanced label, against a target of 55%

- **Status:** closed, as a [stated limit](../../docs/reference/privacy.md#the-guarantee)
- **Found by:** a model, in [The noise of a private study](../decisions/noise.md#reconstruction).
- **Symptom:** ridge regression on the versions guesses 55.9% of the labels. That is within the signed ε.
- **Cause:** the gain follows from the budget. A researcher gets no manifests, and the order of turns has a secret key. But if the cohort has room for all, a patient contributes to the 35 rounds after signing, which a recruiter knows. The measurement assumes one grant per round and no dropout.
- **Fix:** none. A lower default meets the target and keeps the ECG model's F1. But the releases promise a default of 4, and `study create` would refuse a file without `privacy` whose cohort is below 1.7 times today's minimum (1.3 times at ε = 3). An amendment with such a file would also lower the signed budget. A study can set `epsilon: 2.2` itself.
- **Test:** `TestResearcherWhoKnowsSigningTimesGuessesTheStatedShareOfLabels` requires the stated 56% and 54%, within half a point. It runs offline, because it needs 29,160 versions.
- **Cost:** none.

Labels are of 60 trials with 486 patients. F1 is the median (range) of 12 offline runs of 35 versions, from `variants/private-beat-accuracy.patch`.

| ε | Labels right, from the times of signing | With random manifests disclosed | MIT-BIH class V F1 | Smallest cohort for 100 parameters |
| --- | --- | --- | --- | --- |
| 4 | 55.9% | 58.3% | 0.855 (0.801 to 0.890) | 55 |
| 3 | 54.8% | 55.9% | | 71 |
| 2.2 | 53.9% | 54.1% | 0.843 (0.795 to 0.891) | 94 |
