# A criterion still drops a second header, and the device uploads an unsigned column

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** `viral_load` was uploaded as `weight`, after a second header with a numeric name or one cell less.
- **Cause:** the first fix recognized a header only if it was complete and had no number.
- **Fix:** an excluded row is an error if a cell that the model reads is invalid, and the row has a header's name in a criterion's column or several such names. So is a row of only text.
- **Test:** `TestCriterionDropsNoHeaderAndNoNumberWithAUnit`, which fails without the fix.
- **Cost:** none.
