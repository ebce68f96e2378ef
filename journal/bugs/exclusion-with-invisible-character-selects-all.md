# An exclusion with an invisible character excludes no record

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** Without `sample_data`, `pregnant != yes` selected 60 of 60 rows instead of 40 if its value had U+200B or guillemets, or was followed by a no-break space and a comment.
- **Cause:** `ParseCriterion` kept those characters in the value, which then differed from every cell.
- **Fix:** It drops the quotes `«»` and `„“`. Without quotes, it refuses other quotation marks, such a comment, and an invisible character among Latin letters. A quoted value stays literal.
  The first attempt also refused Khmer words and quoted values, so their studies could not be amended. Another tester, a model, found that.
- **Test:** `TestCriterionRefusesCharactersThatAnEditorAdded`.
- **Cost:** A study file with such a value needs a correction or quotes before its next amendment. Signed terms are read as before.
