# Python and Go read a cell with U+001C differently

- **Status:** fixed
- **Found by:** An independent tester, a model, [against pandas](../measurements/reference-samples-and-graphs.md).
- **Symptom:** `\x1cFemale` met `x = Female` only in Python.
- **Cause:** `str.strip` also removes U+001C to U+001F, which are not white space in Unicode.
- **Fix:** Python strips the same characters as Go.
- **Test:** `test_only_unicode_white_space_surrounds_a_value`.
