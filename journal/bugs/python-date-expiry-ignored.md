# `grant_consent(expiry=date(...))` signs 365 days

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A date, a text or a number as `expiry` gave the default.
- **Cause:** The branch for `None` took every other type.
- **Fix:** Any type other than `datetime` and `timedelta` raises `InvalidDataError`.
- **Test:** `test_invalid_input_signs_nothing`, which fails without the fix.
- **Cost:** None.
