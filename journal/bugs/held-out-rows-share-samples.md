# Held-out records share samples with training records

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** yesterday's training row and today's held-out row had 6 of their 7 days in common, and the segments of one ECG were on both sides, so scores were optimistic.
- **Cause:** the holdout was a hash of a row's values.
- **Fix:** with samples it is a hash of the patient. `study simulate` still holds out rows of its table.
- **Test:** `TestRowsFromSamplesAreHeldOutByPatient`.
