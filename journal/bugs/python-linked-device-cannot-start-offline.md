# A Python linked device without a mandates file cannot revoke offline

- **Status:** fixed
- **Found by:** a tester, a model, as a lead. Another model reproduced it with a stopped cluster.
- **Symptom:** `LinkedPatient(...)` raised `UnavailableError`, so no revocation was stored, and the mandate stayed in force once the ledger was reachable. `fedfence device revoke` stored it.
- **Cause:** The constructor tolerated a failed read of the mandates only if `FILE.mandates` existed. A newly paired device has no such file, and the Python library of 1f132b5 wrote none.
- **Fix:** The constructor always tolerates an unavailable ledger. A participant in one study raises the read's error instead, and not `NoMandateError`, unless it is sending a revocation.
- **Test:** `test_device_without_a_mandates_file_stores_a_revocation_offline` and `test_offline_device_without_a_mandates_file_reports_no_ended_mandate`. Each fails without its part of the fix.
- **Cost:** Offline, such a device lists no mandates, as in Go. Its constructor still waits for up to the client's `timeout_seconds`.
