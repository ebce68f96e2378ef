# A device trains on a column that was removed before the patient's first grant

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After an amendment had removed `hiv_status`, a new patient's app, which was written for the first terms, trained on it through `read_field`.
- **Cause:** The device compared the round's columns only with those that this patient had signed.
- **Fix:** A participant without `read_columns` or `ReadColumns` reads the study's earlier terms from the ledger, and skips a study that has ever removed a column.
  The reproduction passed with that alone. The libraries now also [remove every unsigned column](wrap-client-ignores-criteria-and-columns.md) from what the app returns.
- **Test:** `test_upgraded_linked_device_checks_earlier_terms[first grant]` and `TestRemovedColumnIsNotRead`.
- **Cost:** One ledger read for each amended version of the terms.
