# Python statistics count tensors and decimal commas as missing

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** a mean of 70, for 80.3.
- **Cause:** every cell whose text was not a number with a decimal point counted as missing.
- **Fix:** an array or tensor of one element is its value. A decimal comma is an error, also in Go, because reading it would make `1,200` a guess. Other text stays missing, as the device protocol specifies.
- **Test:** `test_statistics_count_no_number_as_missing`, `TestNumberWithADecimalCommaIsNotMissing`. The former uses an object with `__array__`, and not PyTorch.
  It fails if `unwrap_cell` unwraps nothing.
- **Cost:** none.
