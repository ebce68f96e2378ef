# After a restore, a linked device from 1f132b5 reads a removed column

- **Status:** fixed
- **Found by:** a review by a model, and then repeated on a real backup and restore.
- **Symptom:** A device file from 1f132b5, an amendment that removed a column, a restore and a new grant: `ReadField` and `read_field`, which receive no columns, were called.
- **Cause:** [The earlier fix](upgraded-linked-device-trains-removed-column.md) took the previous position 0 for a patient's first grant, and marked the study's columns as complete. The ledger also accepts 0 in the first grant after a restore.
- **Fix:** If `cluster.json` has `previous_ids`, Go and Python count all terms that were approved before such a grant. Terms that the restore lost cannot be listed, so they count only if the device has recorded them.
- **Test:** `test_upgraded_linked_device_checks_the_terms_from_before_a_restore`, and the history `restored` of `TestUpgradedLinkedDeviceChecksEarlierTermsOnce`, failed without the fix.
- **Cost:** In a restored cluster, a device that 1f132b5 paired makes two more ledger calls per study, once. It needs `ReadColumns` in a study that has removed a column, also if its patient joined after the removal.
- **Later:** the stored columns and their Go tests were [replaced](../decisions/readers-without-columns.md).
