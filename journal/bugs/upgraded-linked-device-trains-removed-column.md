# A linked device from 1f132b5 reads a column that was removed before its upgrade

- **Status:** open for a Go app that stores its device key itself, and for a device file that this release paired and 1f132b5 then used; fixed for device files that 1f132b5 paired
- **Found by:** a tester, which is a model. It is the remainder of [another bug](linked-device-trains-removed-column.md).
- **Symptom:** A linked device fetches a mandate under 1f132b5. An amendment removes a column, the patient grants again, and then the library is upgraded. `ReadField`, `read_field` and a wrapped client, which receive no columns, were still called.
- **Cause:** That release stored neither a linked device's mandates nor their columns, and the ledger lists only active mandates to a device. So the device could not distinguish the new mandate from its first.
- **Fix:** Pairing with a new patient sets `records_columns` in the device file. Without it, a participant calls `ListTerms` in its first turn of a study, before it reads data or spends budget. It adds to `FILE.columns` the columns of all terms approved up to the grant's previous position, and marks the study complete under the empty field name. A patient's first grant needs no call. In Go, the `DeviceKey` of a loaded device file carries the flag, because programs of 1f132b5 pass only that and the pairing to `NewLinkedPatient`.
  Any other key has no pairing step to record. Treating it as old would exclude new devices from amended studies, so that case needs a ledger call for the terms of ended mandates. So does a downgrade after the pairing, which leaves `records_columns` set: a tester's script read the removed column in 7 of 7 runs. The phone library, `ReadColumns`, `read_columns` and `device run --data` are not affected.
- **Test:** `TestUpgradedLinkedDeviceChecksEarlierTermsOnce` and `test_upgraded_linked_device_checks_earlier_terms_once`, which failed without the fix. `TestKnownBugUpgradedLinkedDeviceReadsARemovedColumn` is the expected failure for the remainder.
- **Cost:** A device that 1f132b5 paired makes two more ledger calls per study, once, and skips the study's rounds until they succeed. It also needs `ReadColumns` if its patient joined after a removal, but had another grant or revocation before the upgrade or a revocation of all studies.
