# Python trains on an excluded record if its cell is `bytes` or an `Enum` member

- **Status:** fixed
- **Found by:** a tester, which is a model. 1f132b5 has it too.
- **Symptom:** Under `pregnant != yes`, a record with `b"yes"` was in 3 versions. Statistics counted such cells as `(other)`.
- **Cause:** Any cell was compared as `str(cell)`, which is `b'yes'` or `Answer.YES`. Tuples and lists had the same fault.
- **Fix:** Bytes are decoded as UTF-8, a member counts as its value unless its class defines `__str__`, and a sequence of one value as that value. Other bytes, other collections, and a plain `Enum` of numbers, which may come from `auto()`, are an `InvalidDataError`. A second tester found that a `Flag`, a `memoryview`, a database row and a NumPy record still met `!=`. So any other cell must now be text, a number, a missing value, or have its own `__str__` and no length.
- **Test:** `test_wrapped_text_is_compared_by_value`, `test_wrapped_numbers_and_missing_values_keep_their_meaning`, `test_cell_that_is_no_scalar_is_an_error_and_not_eligible` and `test_cell_without_one_value_is_an_error_and_not_eligible`, which failed without the fix.
- **Cost:** A program that passes such a cell now gets that error.
