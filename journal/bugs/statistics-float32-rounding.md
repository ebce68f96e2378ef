# Statistics are computed from cells rounded to float32

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** ten consecutive dates had a deviation of 2.9732 instead of 2.8723, and wrong bins.
- **Cause:** statistics read the table that training uses.
- **Fix:** a loaded table also keeps its values in float64.
- **Test:** `TestStatisticsReadExactCellsAndStandardizationNoHeldOutOnes`, which fails without the fix.
- **Cost:** 12 bytes per loaded cell instead of 4.
