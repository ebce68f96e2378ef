# An exclusion with an invisible character excludes no record

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** Without `sample_data`, `pregnant != yes` selected 60 of 60 rows instead of 40 if its value had U+200B or guillemets, or was followed by a no-break space and a comment.
- **Cause:** `ParseCriterion` kept those characters in the value, which then differed from every cell.
- **Fix:** It refuses a format character and such a comment, drops the quotes `«»` and `„“`, and treats Unicode spaces as spaces. Joiners between letters of other scripts stay valid.
- **Test:** `TestCriterionRefusesCharactersThatAnEditorAdded`.
- **Cost:** A study file with such a value must be corrected before its next amendment, which then needs new signatures. Signed terms are read as before.
