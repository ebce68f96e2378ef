# Any key could fill the queue of device statuses

- **Status:** fixed
- **Found by:** a model, from the code.
- **Symptom:** With 1,000 reports per 400 ms from keys that no mandate names, a replica deferred those of real devices.
- **Cause:** A report entered the queue once its signature matched its own key. Only the commit looked for a mandate.
- **Fix:** The handler reads the mandates first, after a shared barrier if a report names a position that the replica has not applied. A device has one entry in the queue.
- **Test:** `TestReportOfAKeyWithoutAMandateAwaitsNoCommit` and `TestOneDeviceCannotFillTheStatusQueue`.
- **Cost:** None: the read has only moved. Such keys still compete for the slots of their lane, as they do in every public procedure.
