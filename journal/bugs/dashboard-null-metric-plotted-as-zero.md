# The dashboard plots a null metric as 0

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** `{"error": null}` was shown as "error: 0".
- **Cause:** `encoding/json` leaves a `float64` at 0 for a null.
- **Fix:** The version is reported as not evaluated, with the name of the metric, as for NaN.
- **Test:** `TestCommandEvaluatorReadsTheLastLine`, which fails without the fix.
- **Cost:** None.
