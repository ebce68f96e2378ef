# Numbers with a leading zero in a study file are read as octal

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** the range `[0600, 1100]` began at 384.
- **Cause:** the YAML decoder reads a leading zero as octal.
- **Fix:** wherever a study file would decode such an integer as a number, it is an error that names the line. As a category it stays text.
- **Test:** `TestNullAndLeadingZerosAreNotReadAsOtherValues`.
  It fails if an octal integer is not marked as text.
- **Cost:** none.
