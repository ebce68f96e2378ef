# A label that compares an 8-digit code is true for its neighbors

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** `concept = 45000004` matched adjacent codes.
- **Cause:** the cell was rounded to float32 first.
- **Fix:** `compareCell` compares the cell's text.
- **Test:** `TestLabelComparesALongCodeExactly`. The case failed at 1f132b5.
  The test fails if `compareCell` compares float32 values.
- **Cost:** none.
