# Every device receives the histograms of a standardization

- **Status:** fixed
- **Found by:** An independent tester, a model, from the code.
- **Symptom:** After `study statistics --standardize`, each assigned model had all bins and category counts. Without privacy, a count of 1 describes one patient.
- **Cause:** `ConvertPersistentResult` passed on the whole result, unless it had exact moments.
- **Fix:** It keeps only the record count, and each numeric column's missing count and moments. Released devices compute the same means and scales from those.
- **Test:** `TestDevicesReceiveAStandardizationWithoutBinsOrCategories`.
