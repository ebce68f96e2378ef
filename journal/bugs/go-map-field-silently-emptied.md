# A Go Trainer silently gets an empty map, and spends the budget on zeros

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** `ReadField` returned values keyed by date. The Trainer got an empty map in each round, and a private study spent 3 of 4 contributions.
- **Cause:** The selection of signed columns takes each map with string keys for a table, and dropped every key without an error.
- **Fix:** A map that has keys, but no signed column, is a `MissingColumnError`, as in Python. It precedes the check-in of a private study.
- **Cost:** Such a program must return a map by column, or a slice. Passing the map on would give the Trainer a whole table that lacks the signed column.
- **Test:** `TestMapWithoutASignedColumnIsNotTrainedOn`. The records of `TestOnlyAReadWithRecordsDecidesThatAPatientIsIneligible` had only the criterion's column, and now also have a signed one.
