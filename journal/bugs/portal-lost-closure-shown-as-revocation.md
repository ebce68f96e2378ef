# A lost account closure is shown as a revocation

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** the notice of a restore misnamed the lost event.
- **Cause:** lost events had no kind.
- **Fix:** they keep their kind.
- **Test:** `TestLostAccountClosureIsShownAsOne`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
