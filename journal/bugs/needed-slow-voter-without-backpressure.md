# With one replica down, a slow follower caused no backpressure

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** Bulk writes did not wait for a stalled voter that the majority needed.
- **Cause:** A silent voter counted toward the majority that still applies entries.
- **Fix:** It no longer does.
- **Test:** `TestBulkWritesWaitForVotersThatStillApply` asserted this bug. It now requires the delay, and failed without the fix. It still requires none for a silent voter alone.
- **Cost:** In that state a batch waits up to 2 s.
