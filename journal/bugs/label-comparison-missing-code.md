# The label `relapse = Yes` counts `UNK` as false

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** unknown outcomes became negative labels.
- **Cause:** every other text compared as false.
- **Fix:** `compareCell` leaves a row with an unknown value unlabeled, and refuses a third answer.
- **Test:** `TestUnknownLabelIsNeitherTrueNorFalse`. The case failed at 1f132b5.
  The test fails if `compareCell` returns false for an unknown value.
- **Cost:** none.
