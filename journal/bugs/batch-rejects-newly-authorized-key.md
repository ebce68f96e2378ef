# A batch rejected a revocation whose key an earlier write of that batch authorized

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** The authorization committed, and the revocation got `BAD_SIGNATURE`. In 1716145b that rejection was also stored.
- **Cause:** All writes were authenticated against the state before the batch.
- **Fix:** A write that failed authentication, and whose key an earlier authentic write authorizes, begins a new entry. It is authenticated again once the earlier writes have committed. If the authorization has a retryable rejection, so has the write.
- **Rejected:** trusting the authorization within one entry. The state machine verifies no signature, so a rejected authorization would have left a write by an unauthorized key.
- **Test:** `TestKeySignsWritesInTheBatchThatAuthorizesIt` failed without the fix.
- **Cost:** One more commit and read barrier for each such key. Such a batch does not wait for quotas, and returns `QUOTA_EXCEEDED` instead.
