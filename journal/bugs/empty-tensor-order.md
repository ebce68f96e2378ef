# Python reorders adjacent empty tensors

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** the result of `fit` was refused.
- **Cause:** tensors with equal offsets were sorted by name.
- **Fix:** Go and Python keep the order of the header.
- **Test:** `test_adjacent_empty_tensors_keep_their_order`. The case failed at 1f132b5.
  The test fails if Python sorts equal offsets by name.
- **Cost:** none.
