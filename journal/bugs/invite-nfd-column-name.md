# `--id-column` does not find a header in decomposed Unicode

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** the list was refused, although both had the same bytes.
- **Cause:** only the header was normalized.
- **Fix:** the argument is normalized too.
- **Test:** `TestRepeatedHeaderIsNoPatient`, whose column name is decomposed. The case failed at 1f132b5.
  The test fails if the argument is not normalized.
- **Cost:** none.
