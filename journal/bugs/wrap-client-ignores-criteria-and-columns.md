# `wrap_client` trains on ineligible records and unsigned columns

- **Status:** fixed, by a change of the interface
- **Found by:** an independent tester, a model.
- **Symptom:** With `age >= 18` and `vitals: [age, heart_rate]`, every version had updates from two minors' rows and from `hiv_status`. Every argument was true.
- **Cause:** The records never passed through the library. `read_field`, `read_columns`, `read_records` and their Go counterparts passed on whatever the app returned, and left the criteria to it.
- **Fix:** Both libraries reduce each field's table to its signed columns and eligible rows (`signed_data.py`, `signed_data.go`), also for queries. A value that names no columns is accepted
  only without criteria, and only in answer to a call that named exactly its columns. `wrap_client` raises an error with the upgrade step. The built-in models and the phone library
  already selected their records, and say so with `Participant.RecordFilter`, whose type no other module can name.
- **Rejected:** Keeping `wrap_client` for studies without criteria. It would still rely on the app's list of what its client holds.
- **Remains:** The library is no sandbox. Training code that opens its own files can read anything, and an array counts as the columns that were requested.
- **Test:** `test_signed_data.py`, `test_client_that_holds_its_data_is_refused`, `TestTrainerGetsOnlySignedColumnsAndEligibleRows`, `TestDataThatCannotBeCheckedIsNotTrainedOn` and `TestStatisticsCountOnlyEligibleRows`.
  The Go tests were seen to fail without the fix. 23 other reproductions used `wrap_client` in their set-up, and now build the same client through `Participant`.
- **Cost:** Programs with `wrap_client`, with criteria, or with an array from `read_field` for a field of other columns need a change. Criteria are evaluated on each field's rows in each turn, which was not measured.
