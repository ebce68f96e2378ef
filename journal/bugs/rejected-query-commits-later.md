# A query that was rejected for its size commits later

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** after a rollback to a smaller model, a duplicate of the request committed. Conversely, the retry of an accepted request was rejected once the model had grown.
- **Cause:** the replica rejected it without the ledger, for a cause that can change.
- **Fix:** the replica proposes the command with a `refusal`, which is no part of the request's identity. The ledger returns the original record, or stores the rejection. A lost head model is treated alike, and a failed read of the study no longer skips the check.
- **Test:** `TestOversizedQueryRequestStaysRejectedAfterARollback` and `TestAcceptedQueryRequestStaysAcceptedAfterTheModelGrows`, which fail without the fix.
- **Cost:** before cluster version 3, such a query is accepted and its round aborted, as in 1f132b5.
