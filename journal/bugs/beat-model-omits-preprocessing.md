# An `ecg_beats` model file omits the transformation of its RR intervals

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** Applied as its file described, the model had a V recall of 0.24 instead of 0.88.
- **Cause:** The logarithms of the first three inputs were only in the code.
- **Fix:** Every new built-in model has the metadata `fedfence.prediction_steps`, with the units, categories, missing values, layers and output. The manual has the formulas for earlier files, whose meaning is unchanged.
- **Test:** `TestBeatModelStatesTheFormulasOfItsInputs` evaluates the formulas in the file, and compares them with the inputs of training.
- **Cost:** Under 1 KB more in each download.
