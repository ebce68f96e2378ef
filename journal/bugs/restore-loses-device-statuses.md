# After a restore, devices did not report their status again

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** After the restore of a complete log, the warnings about a Go and a Python device were gone from `study show`. The ledger had no status for either mandate, which the portal shows as "Never connected".
- **Cause:** A restore replays only records, and a status is none. A new cluster ID resets the saved state of a device, but the session that learns of that ID keeps its state in memory, and the Go client saves it under the new ID. After an incomplete log, a device also ignored a new grant with a lower position than its previous one.
- **Fix:** A status stores the cluster that has acknowledged it, and the cluster of its grant. A device that does not check in learns of the restore only at its next read of the mandates, up to 6 hours later.
- **Test:** `TestStatusIsReportedAgainToARestoredCluster` and `test_status_is_reported_again_to_a_restored_cluster`.
- **Cost:** One report per device and restore.
