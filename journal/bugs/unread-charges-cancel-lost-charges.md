# A restore discards the charges of a device that never read those of the patient's other devices

- **Status:** fixed
- **Found by:** a developer, a model, while fixing [a related bug](slow-link-forgets-own-charges.md).
- **Symptom:** Against a mock exchange, a device uploads the sixth contribution of a patient who signed for five. The backup has four of another device. This device added the fifth while it reached an aggregator but no ledger.
- **Cause:** After a restore, a device computes the lost charges as its own count minus the ledger's at the restore. Its count has the other devices' charges only after a successful `ListDeviceMandates`. Without one, those cancel its own. The read has no result if the ledger is unreachable, if a Go turn is shorter than twice the read, or if a Python process exits before the response. The excess is at most the smaller of the unread charges and the lost ones.
- **Fix:** The ledger [charges the lost rounds](restore-new-device-exceeds-budget.md), and a device no longer reads the charges of the others. That removed four earlier changes, which had only made the bug rarer: [a read before the charge](restore-forgets-own-charges.md), [the charges since the restore](restore-other-device-cancels-lost-charges.md), [a read under the first grant](second-restore-forgets-own-charges.md) and [a late response](slow-link-forgets-own-charges.md).
- **Test:** `TestIncompleteLogChargesAndSkipsEveryRoundThatCouldHaveRun` needs no device.
- **Cost:** None. A device with a shared budget saves one ledger call per contribution.
