# The command line blamed a missing majority for lost history

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** a read of lost history ended with "A majority of the ledger replicas must be running", although all ran.
- **Cause:** clients retry `data_loss` at other replicas, and the command line explained every call without a final answer alike.
- **Fix:** if a replica answered `data_loss`, the error says so and names `backup repair`. The command still retries until `--timeout`.
- **Test:** `TestDataLossIsNotExplainedAsAMissingMajority`.
- **Cost:** none.
