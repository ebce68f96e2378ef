# invite-all silently skips the first of two concatenated lists if the second header is wider

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** 1 of 3 patients was invited.
- **Cause:** an earlier header had to share two names with the wider one.
- **Fix:** an expected name with a number or an identifier below it suffices.
- **Test:** `TestErrorsNameLineAndCause`, which fails without the fix.
- **Cost:** none.
