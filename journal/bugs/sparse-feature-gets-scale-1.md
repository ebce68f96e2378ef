# A sparse numeric feature gets the scale 1, and private training ignores it

- **Status:** fixed. It was a regression from [the fix that keeps single sample rows from devices](sample-data-leaks-to-devices.md).
- **Found by:** An independent tester, a model.
- **Symptom:** Troponin was 0 in all but 4 of 200 sample rows. Its scale was 1 instead of 0.0107, and a true risk of 0.88 was predicted as 0.12.
- **Cause:** `removeDominantValues` removed every nonzero value, and `fitStandardization` then used its fallback for a constant column.
- **Fix:** One rule in `refitColumn`: if the removed values raise the deviation more than fourfold, or fewer than three values remain, the sample gives no scale.
  The column then takes a sixth of its `ranges` entry, and is refused without one. Indicators and columns of 0 and 1, or 1 and 2, are exempt, because the fallback fits them.
- **Rejected:** Refusing only if the remaining values are constant misses a column of 0 and 0.001 with four values of 0.075. Using `ranges` for every column that has one would change the scales of ordinary studies.
  Below 20 rows, a fourfold change happens by chance, as in 50, 51 and 70. There the column keeps the coarse statistics of all rows, unless a value is implausible by the others.
- **Test:** `TestColumnWhoseScaleDependsOnSingleRowsNeedsARange` and `TestOrdinaryColumnsOfAPrivateSampleNeedNoRange`.
- **Cost:** More study files need `ranges`. A scale that showed an extreme value was [fixed later](sample-data-leaks-to-devices.md).
- **Remains:** Without `ranges`, a column that is constant in the whole sample keeps the fallback of earlier releases. The sample cannot distinguish it from a rare binary feature.
