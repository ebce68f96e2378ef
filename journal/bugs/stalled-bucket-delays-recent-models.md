# A stalled bucket delayed downloads of recent models

- **Status:** fixed
- **Found by:** A model, from the code and single runs.
- **Symptom:** They once took 9 s. That run was not repeated.
- **Cause:** By the code, reads that wait for the bucket could hold all eight of a role's transfer slots.
- **Fix:** They may hold four. Further ones get a retryable error.
- **Test:** `TestStalledReadsOfTheBucketLeaveSlotsForLocalModels`. It fails without the fix.
- **Cost:** Four concurrent reads of evicted large models per role and replica.
