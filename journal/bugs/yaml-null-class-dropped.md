# A class or category named `Null` is dropped from a study file

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** `classes: [Null, Heterozygous, Present]` gave two classes.
- **Cause:** the YAML decoder omits null elements from a list of strings.
- **Fix:** every list element and key of a study file that is spelled as null is text.
- **Test:** `TestNullAndLeadingZerosAreNotReadAsOtherValues`.
  It fails if null is not marked as text.
- **Cost:** none.
