# Beyond 200 versions, the dashboard discards slow evaluations

- **Status:** fixed
- **Found by:** a model that read the code.
- **Symptom:** If the head advanced during an evaluation, its result was deleted at once, unless the version was a multiple of the stride.
- **Cause:** The plot kept only those multiples and the current head.
- **Fix:** It keeps the newest point, and the oldest of each stride.
- **Test:** `TestSeriesKeepsEvaluationsThatOutlastARound`, which fails without the fix.
- **Cost:** None.
