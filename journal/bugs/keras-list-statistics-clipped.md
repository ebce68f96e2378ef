# Batch normalization statistics in a Keras list are clipped as weights

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** A variance that should become 40.9 became 1.5, and the weights moved 80 times too little.
- **Cause:** The inference of kinds needed PyTorch's counter, which Keras lacks.
- **Fix:** `save_model` recognizes the initial values 1, 0, 0, 1. It refuses three or more vectors of one length that end with a positive one, unless `kinds` is given. Shapes alone would not do: two layer normalizations have the same ones.
  Trained statistics that another vector of their length follows are not detected, and neither are those of a file that was saved earlier.
- **Test:** `test_batch_normalization_in_a_keras_list_is_found_or_must_be_declared`.
- **Cost:** Some lists without statistics need `kinds={}`.
