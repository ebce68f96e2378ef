# An archive without the last revocation counted as complete

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A copy from less than 2 s before the ledger's end was "complete", although a surviving gateway had acknowledged a later revocation. With aggregators, that happened in 2 of 2 runs in which the ledger died directly after the receipt, and in 0 of 4 with a delay of 50 or 200 ms.
- **Cause:** Gateways and replicas reported no position, because they also hold unacknowledged records. And any copy stood for the archive.
- **Fix:** They report the archived position, or the applied one while the ledger is detached. A log is complete only with the archive that the old cluster directory names.
- **Test:** `TestGatewayAsOnlySurvivorConfirmsOnlyAnArchiveWithItsLastWrite` and `TestCopyOfTheArchiveIsNotACompleteLog`.
- **Cost:** An archive that has moved needs a corrected `archive.json`. A rollback in place by writes of which no survivor has heard stays undetected: only a receipt that waits for a survivor could prevent that.
