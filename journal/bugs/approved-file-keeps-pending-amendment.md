# Resubmitting the approved study file does not withdraw a pending amendment

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** `study amend` refused the file as unchanged, and the reviewer could still approve the mistaken amendment.
- **Cause:** the command compared the file only with the approved study.
- **Fix:** it submits the approved configuration, which replaces the pending changes. Every preview says when it withdraws an amendment.
- **Test:** `TestApprovedFileWithdrawsAPendingAmendment`, which fails without the fix.
- **Cost:** an amendment without changes awaits review, and blocks nothing. The ledger does not discard it, because a program that submits and then approves an equal configuration would fail.
