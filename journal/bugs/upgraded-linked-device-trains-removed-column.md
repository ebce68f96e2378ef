# A linked device from 1f132b5 reads a column that was removed before its upgrade

- **Status:** open
- **Found by:** a tester, which is a model. It is the remainder of [another bug](linked-device-trains-removed-column.md).
- **Symptom:** A linked device fetches a mandate under 1f132b5. An amendment removes a column, the patient grants again, and then the library is upgraded. `ReadField`, `read_field` and a wrapped client, which receive no columns, are still called.
- **Cause:** That release stored neither a linked device's mandates nor their columns, and the ledger lists only active mandates to a device. So the device cannot distinguish the new mandate from its first.
- **Fix:** None. Skipping all amended terms without a record would exclude every new device from an amended study. A fix needs a ledger call for the terms of ended mandates. `ReadColumns`, `read_columns` and `device run --data` are not affected.
- **Test:** `TestKnownBugUpgradedLinkedDeviceReadsARemovedColumn`, an expected failure.
- **Cost:** None.
