# The queries of a model just below 64 MiB are aborted

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** devices answered, and the round was then aborted.
- **Cause:** the result is stored in the model file, and nothing checked its size beforehand.
- **Fix:** `RequestQuery` refuses a query whose result would not fit.
- **Test:** `TestQueryWhoseResultExceedsAModelLimitIsRefused`, which fails without the fix.
- **Cost:** the call reads the head model.
