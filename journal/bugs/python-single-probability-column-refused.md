# Python refuses probabilities of the shape (N, 1)

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** the device uploaded no evaluation.
- **Cause:** only the shape (N,) was expanded.
- **Fix:** probabilities and labels may have either shape.
- **Test:** `test_probabilities_of_the_second_class_may_be_one_column`.
  It fails if only the shape (N,) is expanded.
- **Cost:** none.
