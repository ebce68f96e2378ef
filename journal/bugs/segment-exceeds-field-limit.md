# A study of ECG segments is refused by default

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** `study create` refused a segment of 256 values: "a study has at most 64 data fields".
- **Cause:** each value was a data field of its own.
- **Fix:** a segment is one field.
- **Test:** `TestSamplesDeclareTheirColumnsAndTheOrderOfASegment`.
