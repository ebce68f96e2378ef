# A resent old revocation removes the accepted update of a later mandate

- **Status:** fixed. No release had it
- **Found by:** a tester, a model, in the fix of [overlapping holds](overlapping-holds-reject-publications.md).
- **Symptom:** A patient revoked all studies and joined again. When the old revocation was resent while two holds overlapped, the second version lacked the patient's accepted update, although the mandate stayed active.
  With 7 resends a second for each of six patients, 68 and 165 of 324 updates were missing.
- **Cause:** The mandates that a proposal ends are its replica's estimate, which takes a repetition for a new write. That had cost only a delay. The fix reported them to the coordinator as certain.
- **Fix:** The leader checks each such write against its own ledger when it answers the hold. It reports no recorded write, and none whose validity ends during the hold.
- **Failed first:** Reporting no grant at all. The tester then replaced 95 patients' grants a second in ten studies, and rounds needed up to 22 attempts and 21 s, as before the fix of the holds.
- **Test:** `TestHoldDoesNotReportAHeldRepetition` and `TestHoldReportsAHeldGrantUnlessItMayExpireFirst`. The tester's script then missed none of 324 updates, with 1,319 resends, and its storm of grants published all 80 rounds at the first attempt.
- **Cost:** One lookup for each write that two holds cover. A write that is not reported can reject one attempt. A reported grant can still fail if its patient's earlier held write invalidates it, and the version then omits that update.
