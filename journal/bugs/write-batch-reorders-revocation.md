# Another patient's write quota reordered a batch

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** A patient's revocation committed before the two grants that preceded it in its batch, and one of them got a final `GRANT_CONFLICT`. The revocation's receipt waited for the other patient's quota.
- **Cause:** One patient beyond a quota delayed the whole batch, and every revocation that ended a mandate was proposed ahead of it.
- **Fix:** A revocation is proposed early only if it overtakes no new write and the batch has one patient. Otherwise the batch does not wait: it commits in order, without the writes of patients beyond a quota, which get a retryable `QUOTA_EXCEEDED`. Their revocations that end a mandate still commit. A patient's writes are admitted together, so no grant commits without the revocation behind it.
- **Rejected:** committing the whole batch in debt. A patient could then alternate grants and revocations in two studies, and never wait.
- **Test:** `TestAnotherPatientsQuotaNeitherReordersNorDelaysARevocation` and `TestWriteBeyondItsQuotaDoesNotCommitAfterALaterRevocationOfItsBatch`.
- **Cost:** Any write of a batch, not only a grant, can now have the outcome `QUOTA_EXCEEDED`. The caller must send it again.
