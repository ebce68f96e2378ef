# A saved model's hash differed from its receipt, and an amendment changed its predictions

- **Status:** fixed
- **Found by:** a model that tested the results.
- **Symptom:** for a study with `sample_data` and `fedavg`, the file from `model get` no longer had the receipt's hash, as it did in 1716145b. After an amendment of a column's range, the same version gave another file and other predictions.
- **Cause:** `model get` added the declarations of the study's current terms to the file.
- **Fix:** it takes those of the terms under which the version was published, and a new study without optimizer state has them in its initial model.
- **Test:** `TestSavedModelHasTheHashOfItsReceiptAlsoAfterAnAmendment`. The dashboard's test compares its download with the ledger's hash again.
- **Cost:** such a study's devices download the declarations that its model does not imply in every round. A version published under amended declarations still needs `--optimizer-state` for the ledger's hash.
