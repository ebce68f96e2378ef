# Python compares decomposed Unicode as different text

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** `sex != Nữ` admitted that word in NFD.
- **Cause:** only Go normalized cells.
- **Fix:** `cells.py` normalizes them too, and both languages share test vectors.
- **Test:** `test_cells_are_read_as_in_go` and `TestComparisonVectors`. The case failed at 1f132b5.
  The first test fails without the normalization.
- **Cost:** none.
