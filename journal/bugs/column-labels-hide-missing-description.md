# A translation with column labels needs no description

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** Vietnamese patients would have signed a description that had only the labels.
- **Cause:** the check read the description after the labels were appended.
- **Fix:** it reads the description that the author wrote.
- **Test:** `TestColumnLabelsDoNotReplaceATranslatedDescription`, which fails without the fix.
- **Cost:** none.
