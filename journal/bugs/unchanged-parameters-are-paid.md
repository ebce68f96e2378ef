# A Go device without examples uploads its unchanged parameters

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** `Update{Parameters: parent, Weight: 0}` was uploaded with the weight 1, and so paid.
- **Cause:** the test for an empty update read only `Delta`.
- **Fix:** it applies to both forms, and gives `ErrNoExamples`. Changed parameters without a weight still count once, like a `Delta`.
- **Test:** `TestUnchangedParametersWithoutAWeightAreNotUploaded`, which fails without the fix.
- **Cost:** none.
