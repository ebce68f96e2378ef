# After a new grant, a participant trains on a column that an amendment removed

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** 9 versions were trained on a column that neither the terms nor the active mandate listed.
- **Cause:** for `wrap_client`, `read_field` and Go's `ReadField`, which receive no columns, the round's columns were compared only with the current mandate.
- **Fix:** they are compared with the union of all mandates that the device has adopted for the study, which `FILE.columns` keeps across restarts. `device run` and the phone library read by column, and were not affected. A device whose first grant follows the amendment has no such history, so its app must check the terms.
- **Test:** `TestRemovedColumnIsNotReadUnderANewGrant`, `test_removed_column_is_not_read_under_a_new_grant`.
  Both fail if only the current mandate's columns count.
- **Cost:** a new file of format 1. An app that was changed to omit the column must use `ReadColumns` or `read_columns`.
- **Later:** the stored columns and their Go tests were [replaced](../decisions/readers-without-columns.md).
