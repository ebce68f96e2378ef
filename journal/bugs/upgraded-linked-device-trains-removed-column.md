# A linked device from 1f132b5 reads a column that was removed before its upgrade

- **Status:** fixed
- **Found by:** a tester, which is a model. It is the remainder of [another bug](linked-device-trains-removed-column.md).
- **Symptom:** A linked device fetches a mandate under 1f132b5. An amendment removes a column, the patient grants again, and then the library is upgraded. `ReadField`, `read_field` and a wrapped client, which receive no columns, were still called.
- **Cause:** That release stored neither a linked device's mandates nor their columns, and the ledger lists only active mandates to a device. So the device could not distinguish the new mandate from its first.
- **Fix:** Code that receives no columns serves no study that has ever removed one. The device stores nothing for that: [Readers without columns](../decisions/readers-without-columns.md).
- **Test:** `TestRemovedColumnIsNotRead` and `test_upgraded_linked_device_checks_earlier_terms`.
- **Cost:** Such code also skips the study for a patient who joined after the removal.
