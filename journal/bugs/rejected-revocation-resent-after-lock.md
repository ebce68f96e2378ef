# A revocation that was reported as rejected stays stored, and ends a later grant

- **Status:** fixed
- **Found by:** a model that added [the portal's bug](portal-refused-revocation-ends-later-grant.md) to the clients' common scenarios.
- **Symptom:** while another process held the state file's lock, the ledger rejected a revocation of a study that did not exist yet. The client reported that, and exited. Once the study existed and the patient had joined it, the client's next start revoked the mandate. Go and Python both did so.
- **Cause:** storing a request needs no lock, but removing a rejected one did.
- **Fix:** a rejection is stored without a lock, as [a linked device's answer](finished-device-revocation-ends-later-grant.md) is. An acknowledged revocation still waits for the lock, because resending it only returns its receipt.
- **Test:** the scenarios `reported_rejection_*` in `test/decisions`. Without the fix, Go failed the one by name, and Python those by name and by ID.
  Both of Go's scenarios with a lock fail if `recordAnswer` stores only a linked device's answer without the lock.
- **Cost:** one more file write per rejected revocation.
