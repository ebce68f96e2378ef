# The dashboard shows one study's statistics under another's title

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** After another dashboard had started on the same port, the tab showed a mean age of 10 for a study whose mean was 80.
- **Cause:** The URLs differ only in the fragment, so the page adopted the new token and kept its results, selection and pages.
- **Fix:** The page uses one token, and reloads when the fragment changes.
- **Test:** `TestDashboardShowsOwnResultsAndEvaluatesStandardizedModel`, which fails without the fix.
- **Cost:** None.
