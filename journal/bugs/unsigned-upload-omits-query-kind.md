# An unsigned update from training passes as the answer to a query

- **Status:** fixed
- **Found by:** a reviewer, a model.
- **Symptom:** On an authenticated connection, a client that ignored a round's query could upload a trained update of the right length, and it was added to the query's sums.
- **Cause:** Only the signature's tag named the query kind.
- **Fix:** An unsigned upload has the SHA-256 of the kind in the second half of its signature field.
- **Test:** `TestUpdateFromTrainingIsRefusedInTheRoundOfAQuery`.
