# A stored revocation made a grant extend an active mandate to 365 days

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After 1f132b5 had resent a stored revocation and granted 7 days, a grant without an expiry signed 365 days.
- **Cause:** Any stored revocation counted as the end of the active mandate, in Go and Python.
- **Fix:** The default is always bounded by the expiry of the ledger's active mandate. A pending revocation whose nonce the audit lacks only adds the bound of 365 days. Comparing nonces alone would not do, because earlier replicas list none.
- **Test:** `TestPendingRevocations/patient/default_expiry`, and `test_stored_revocation_does_not_extend_the_default_expiry`, which fails without the fix.
- **Cost:** A grant that follows an unsent revocation keeps the earlier expiry by default.
