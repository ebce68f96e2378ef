# A restore discards the charges of a device that never read those of the patient's other devices

- **Status:** open
- **Found by:** a developer, a model, while fixing [a related bug](slow-link-forgets-own-charges.md).
- **Symptom:** Against a mock exchange, a device uploads the sixth contribution of a patient who signed for five. The backup has four of another device. This device added the fifth while it reached an aggregator but no ledger.
- **Cause:** After a restore, a device computes the lost charges as its own count minus the ledger's at the restore. Its count has the other devices' charges only after a successful `ListDeviceMandates`. Without one, those cancel its own. The read has no result if the ledger is unreachable, if a Go turn is shorter than twice the read, or if a Python process exits before the response. The excess is at most the smaller of the unread charges and the lost ones.
- **Fix:** None. Four changes made it rarer:
  - [A read before the charge](restore-forgets-own-charges.md). It is optional, because a required read stalls training on a device that reaches only aggregators, which `TestDeviceWithASharedBudgetContributesWithoutTheLedger` forbids.
  - [Subtracting the charges since the restore](restore-other-device-cancels-lost-charges.md). It does not cover those before the backup.
  - [A read under the first grant after a restore](second-restore-forgets-own-charges.md). It is optional too.
  - [Applying a response that arrives during training](slow-link-forgets-own-charges.md). It still needs a response.

  Not tried: sending the ledger's count in the assignment, which changes the device protocol, and counting every charge without a read as lost, which counts those in the backup twice.
- **Test:** `TestKnownBugUnreadChargesCancelThoseThatARestoreLost`. In its control, the ledger is reachable, and the device refuses the sixth contribution.
- **Cost:** None.
