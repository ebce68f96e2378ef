# After a restore, a device discards its charges if another device contributed before the backup

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Six published versions include a patient who signed for four: two from an old phone before the backup, and from the current phone two after the backup and two after the restore. 1f132b5 has it too.
- **Cause:** A device computed the lost charges as its own count minus the ledger's. Only the ledger's had the patient's other devices.
- **Fix:** Before a charge, the device raises its count to the ledger's if another device can have contributed: always under a grant that names several devices, and once under a grant with a previous position. `counted_position` in `FILE.spent` records that read. A failed read skips no round, and the next charge repeats it. Until one succeeds, [the count lacks the other devices' charges](unread-charges-cancel-lost-charges.md), and so does a file of an earlier release. [Charges of another device after the restore](restore-other-device-cancels-lost-charges.md) were a separate bug.
- **Test:** `TestOtherDevicesChargesDoNotCancelThoseThatARestoreLost` and `test_shared_budget.py`. `TestAbortedRoundsSpendNoSharedBudget` and `TestDeviceWithASharedBudgetContributesWithoutTheLedger` check that the read costs no budget and no round.
- **Cost:** One `ListDeviceMandates` call before each of those charges. An unreachable ledger delays their training by up to 5 s, and at most a quarter of the turn.
