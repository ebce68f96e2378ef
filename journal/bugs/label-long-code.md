# A label that compares an 8-digit code is true for its neighbors

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** `concept = 45000004` matched adjacent codes.
- **Cause:** the cell was rounded to float32 first.
- **Fix:** `compareCell` compares the cell's text.
- **Test:** `TestLabelComparesALongCodeExactly`. Not run without the fix; the case failed at 1f132b5.
- **Cost:** none.
