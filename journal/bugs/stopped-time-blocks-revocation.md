# While ledger time is stopped, one expired mandate blocks revocations, recovery and grants

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With one replica down and another's clock 2 s off, `device revoke`, `patient recover`, `patient grant` and the portal's recovery failed as `unavailable`, once any mandate of the patient was past its expiry.
- **Cause:** The fix of [an outdated audit](audit-shows-expired-mandate-active.md) failed a read whose expiry only the replica's own clock showed. Clients begin those writes with such a read.
- **Fix:** `readMandates` waits at most 0.5 s for a confirmation, which covers a stall, and then answers by the committed time, as the state machine decides. It writes no entries meanwhile.
- **Test:** `TestStoppedLedgerTimeBlocksNoReadAndHidesNoAccess`, which had asserted the failure.
- **Cost:** Until ledger time resumes, such a mandate is shown as active. No round opens or publishes meanwhile. An enrollment code that has expired by a replica's own clock is still `unavailable` there, because accepting it would replace a key.
- **Rejected:** Showing the mandate as expired by the replica's clock. If that is wrong, a device would omit the mandate from a revocation, and it would be active when ledger time resumes.
