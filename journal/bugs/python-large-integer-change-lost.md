# Python lost a small change of a large integer

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** A change of -3 to a U64 near 2^63 became 0.
- **Cause:** Both values were converted to float64 before the subtraction.
- **Fix:** Integers are subtracted in two exact parts.
- **Test:** `test_change_of_a_large_integer_is_exact`, which fails without the fix.
- **Cost:** None. A Go trainer must return such a change in `Update.Delta`, because its parameters are float32.
