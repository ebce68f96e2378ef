# A device discards its lost charges if another device contributes first after a restore

- **Status:** fixed
- **Found by:** a developer, a model, while fixing [a related bug](restore-forgets-own-charges.md).
- **Symptom:** Six published versions include a patient who signed for four: two from a phone after the backup, and after the restore two from a tablet and then two from the phone.
- **Cause:** A device compared its count with the ledger's at its first assignment after the restore. By then, the ledger's included new charges of other devices.
- **Fix:** At that assignment, the device sends the cluster ID of its count, and `ListDeviceMandates` returns `spent_since_restore`, which the device subtracts from the ledger's count. The ledger sums it from the patient's contributions, so no command and no stored format changes. Both the device and the ledger need this release. If no restore in the patient's history replaced that cluster ID, as after `--replaces` or a new enrollment, the sum starts at the last restore, and charges between it and an earlier one still cancel lost ones. The tablet alone [can spend the lost charges again](restore-new-device-exceeds-budget.md).
- **Test:** `TestChargesSinceARestoreDoNotCancelLostOnes`, `TestDeviceMandateHasTheChargesSinceTheRestoreOfTheCountedCluster` and `test_shared_budget.py`.
- **Cost:** That read costs as much as an audit of the patient's contributions since the restore. While it needs an unavailable archive segment, the device does not contribute. Uploads to aborted rounds that the device's count still has stay charged, as they do after any restore.
