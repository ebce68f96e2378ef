# `--id-column` does not find a header in decomposed Unicode

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** the list was refused, although both had the same bytes.
- **Cause:** only the header was normalized.
- **Fix:** the argument is normalized too.
- **Test:** `TestRepeatedHeaderIsNoPatient`, whose column name is decomposed. Not run without the fix; the case failed at 1f132b5.
- **Cost:** none.
