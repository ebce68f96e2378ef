# After a restore, a new device spends the signed budget again

- **Status:** open
- **Found by:** an independent tester, a model.
- **Symptom:** Four published versions include a patient who signed for two.
- **Cause:** The charges after the backup were on a majority of lost disks and on the lost phone.
- **Fix:** None exists. After the restore, a patient who spent everything and one who spent nothing present the same ledger and the same empty device. Any rule that stops the first also stops the second. Charging every round that might have run does so for everyone: at one round every 5 minutes, the default 35 contributions fit in 3 hours. Instead, audits mark the spent budget as a lower bound after a restore, and `patient grant` says so before the signature.
- **Test:** `TestKeyReplacementsAndClosuresThatARestoreLostAreReapplied` checks the audit's wording. The case's set-up needs `version_limit: 0` now, because a new private study stops one version before its budget ends. With that, it still fails. `test/knownbugs/restore_new_device_exceeds_budget.py` shows it.
- **Cost:** None.
