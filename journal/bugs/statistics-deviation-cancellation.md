# A deviation of 3.16 is reported as 18.25

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** the values 20 to 30 in the range 0 to 10⁹ gave that, with a margin of 0.
- **Cause:** the variance was the difference of two nearly equal normalized moments.
- **Fix:** `statistics/2` sums exact integers for a wide range. `statistics/1` gets a margin for its rounding.
- **Test:** `TestDeviationIsExactInAWideRange` and `TestMarginIncludesRounding`. The case failed at 1f132b5.
  The first test fails without exact moments, and the second if the margin omits the rounding error.
- **Cost:** none.
