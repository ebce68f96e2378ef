# Python statistics published the row indexes of `DataFrame.to_dict()`

- **Status:** passes on this code. The case's set-up now uses `Participant`, because `wrap_client` is removed.
- **Found by:** An independent tester, a model.
- **Symptom:** On 1716145b, three doses with the mean 70 gave 1.0, and the single text `"75"` gave two records with the mean 6.
- **Cause:** The library iterated whatever a column was. It now refuses a mapping or a text as a column.
- **Test:** The case and its control. `clients/python/tests/test_declarations.py` covers the refusal.
