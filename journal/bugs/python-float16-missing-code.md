# A float16 column turned a missing code into a valid number

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** the missing code 999.9 met `x > 500`, and entered statistics as 1000. A float32 did the same with 99999999.
- **Cause:** the cast had rounded the code before the library saw it, and `convert_cell` dropped the data type.
- **Fix:** a converted cell keeps its narrow type. A valid cell that is also the rounding of a declared code or category is an error that names both.
- **Test:** `test_rounded_missing_code_is_not_a_valid_number`.
- **Cost:** a true 1000 in such a column is refused too, since it has the same bits. A column that was widened again before the call cannot be detected.
