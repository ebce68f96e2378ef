# A device reads the undeclared codes 999 and -999.9 as measurements

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** a mean of 268.5, for 25.
- **Cause:** only negative integers were checked.
- **Fix:** a code may end with `.9`. A positive one is refused above twice the largest expected value and twice every other value of its column.
- **Test:** `TestUndeclaredCodeIsRefusedOnlyFarOutsideAllOtherValues`.
  It fails if only negative codes are refused.
- **Cost:** a real 999 that is so distant needs `missing_values: []`.
