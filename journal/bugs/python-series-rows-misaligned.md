# Python gives training code ineligible values from a mapping of Series

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Two Series had the same record IDs in different orders. The client got the adults' ages with the minors' heart rates. A signed column that was the index was lost silently.
- **Cause:** The criteria select rows by position, and the index, which is an unsigned column, is dropped.
- **Fix:** Indexes that have a label at different positions are refused, within a field and between fields. So is a signed column that is only the index.
  Numbering the labels would keep joins working, but would reorder the labels of a default index, or reveal the order of an unsigned column.
- **Cost:** A program with unrelated tables that share labels, such as two that `dropna` has filtered, must call `reset_index(drop=True)`.
- **Test:** `test_series_in_different_orders_are_not_trained_on`, `test_tables_of_two_fields_must_pair_by_position_or_share_no_label` and `test_signed_column_in_the_index_is_refused`. The refusal is logged in each round, so the reproduction, which waits for data or an exception, times out.
