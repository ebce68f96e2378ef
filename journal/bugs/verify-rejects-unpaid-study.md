# `verify` rejected a study that continued unpaid

- **Status:** fixed
- **Found by:** the independent tester of the auditor's tools, a model.
- **Symptom:** After an amendment to no compensation and a budget below the amount paid, every export failed.
- **Cause:** The replay compared the total with the budget even if a round pays nothing, which the ledger allows.
- **Fix:** The replay allows it too.
- **Test:** `TestRandomLedgersVerifyAndPayEachVersionOnce` failed without the fix. With it, 1,000 random ledgers of all three cluster versions verify.
- **Cost:** None.
- **The case's set-up:** `/v2/check-in` is gone. A copy with a client of `/v3/session` passes. The tests above replace the case, as checked by another tester, a model.
