# An earlier Apple Health export keeps deleted samples

- **Status:** fixed
- **Found by:** An independent tester, a model, [against pandas](../measurements/reference-samples-and-graphs.md).
- **Symptom:** With two exports in a directory, a deleted weight of 170 kg still counted, and one weighing counted in both display units.
- **Cause:** The import took the union of all exports.
- **Fix:** Exports of different dates are refused by name. The earlier one may be another phone's, so the import does not choose.
- **Test:** `TestTwoAppleHealthExportsMustHaveOneDate`.
