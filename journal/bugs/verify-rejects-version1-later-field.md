# `verify` rejected a version 1 record with a later field

- **Status:** fixed
- **Found by:** the independent tester of the auditor's tools, a model.
- **Symptom:** Every export failed after a client had sent a later field to the first release. An ignored `closes_account` also showed as a closure in audits.
- **Cause:** The ledger ignores such fields at cluster version 1, but the replay did not.
- **Fix:** Replays and receipts remove them with the state machine's function. Audits show such a record as a registrar's revocation.
- **Test:** `TestRandomLedgersVerifyAndPayEachVersionOnce` and `TestClosureThatClusterVersion1IgnoredIsNoneInTheAudit` failed without the fix.
  `TestReplayChecksRotationsAndClosures` expected a closure in a version 1 record to take effect, and now alters a version 2 record.
- **Cost:** None.
