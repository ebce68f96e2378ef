# A reordered header passes again if half of its names are new

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** two columns shared their categories. This was never released.
- **Cause:** a header needed more than half of the known names.
- **Fix:** a name that stays in its column, beside moved ones, also shows a header.
- **Test:** `TestErrorsNameLineAndCause`, which fails without the fix.
- **Cost:** none.
