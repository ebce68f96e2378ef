# Queries kept a paused study's cohort limit from expiring

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** After 45 s without training but with queries, the first round selected 10 of 40 devices on an idle link. It now selects 40.
- **Cause:** A query renewed the limit's time and round number.
- **Fix:** Only a training round renews them.
- **Test:** `TestQueriesDoNotRenewTheCohortLimit` failed without the fix.
- **Cost:** On a link that is still saturated, the first round after such a pause can fail, as after any pause.
