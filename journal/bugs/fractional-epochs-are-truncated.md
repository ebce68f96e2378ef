# `epochs: 2.9` silently becomes 2

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A study file with `epochs: 2.9` and `batch_size: 16.7` created a model with 2 and 16.
- **Cause:** The YAML decoder truncates a number for a Go integer. Only the study file's own keys had a stricter type, and not those of the model or its layers.
- **Fix:** The file is decoded once more with infinity in place of each fraction, which only an integer refuses. That covers every integer key.
- **Test:** `TestNullAndLeadingZerosAreNotReadAsOtherValues`.
- **Cost:** A study file with such a value is now refused.
