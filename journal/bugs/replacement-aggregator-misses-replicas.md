# A reinstalled aggregator never found replicas that were all replaced

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** After every replica was replaced at a new address, an aggregator that was installed again from the workstation's original stayed at `stale_view`.
- **Cause:** `init add ledger` updated only the top-level `cluster.json`, and `replicas.json` existed only on the lost machine.
- **Fix:** It also lists the replica in each aggregator's original, and keeps the edits in that file.
- **Test:** `TestAggregatorDirectoryListsAnAddedLedger` failed without the fix. The tester's script passes.
- **Cost:** Removed replicas stay in that list. Replicas that an earlier release added are not in it: copy the current `cluster.json` into the directory.
