# A device discards its lost charges if another device contributes first after a restore

- **Status:** open
- **Found by:** a developer, a model, while fixing [a related bug](restore-forgets-own-charges.md).
- **Symptom:** Six published versions include a patient who signed for four: two from a phone after the backup, and after the restore two from a tablet and then two from the phone.
- **Cause:** A device compares its count with the ledger's at its first assignment after the restore. By then, the ledger's includes new charges of other devices.
- **Fix:** Not attempted. The device needs the spent budget at the time of the restore, which `ListDeviceMandates` does not return. That would limit only the phone: the tablet alone [can spend the lost charges again](restore-new-device-exceeds-budget.md).
- **Test:** `test/knownbugs/restore_other_device_cancels_lost_charges.py` shows it.
- **Cost:** None.
