# Devices of 1f132b5 read `01882` under the criterion `dx = 1882`

- **Status:** fixed
- **Found by:** a model, while it fixed `previous-devices-read-other-code`.
- **Symptom:** such a device uses records that a current one excludes.
- **Cause:** it compares any two numbers by value.
- **Earlier attempts, in format 1:** the terms have the integer in quotes if the study file has `COLUMN != ∅`, or a category with another spelling of that number (`TestIntegerIsQuotedInADeclaredColumnOfCodes`). For an undeclared column there is none but upgrading the device, because quotes would exclude all such devices from every new study with a criterion such as `smoker = 1`.
- **Fix:** [Typed columns](../decisions/typed-columns.md). New terms with criteria have format 2, which earlier devices refuse. Under terms of format 1, only upgrading the device helps.
- **Test:** `TestEligibilityAndRoundsSelectOnlyValidCells` and `TestTypedTermsHaveOneEncoding` replace the expected failure. Run once on real processes: devices of 1f132b5 and 1716145b added no record to the 15 of a current one, and both revoked.
- **Cost:** Earlier devices take no part in such studies.
