# The portal resends a revocation that a later one has covered

- **Status:** fixed
- **Found by:** a model that compared the portal with the faults of the Go and Python clients.
- **Symptom:** Read from the code: a pending revocation of one study stayed pending after "Revoke all" was saved, and could end a mandate that another browser granted afterwards. A grant dialog that stayed open through a restore signed a position of the earlier cluster for the new one.
- **Cause:** A receipt removed only its own write, and a grant took the cluster ID at the time of signing.
- **Fix:** A revocation lists the pending ones that it covers, and its receipt settles them. A grant has the cluster ID of its dialog. The portal already fixed the position when the dialog opened, and sent each write independently, so neither a delayed grant nor a rejection discarded a revocation.
- **Test:** `TestDecisionScenarios` runs the clients' common table, except the scenario that revokes by an unknown name, for which the page has no field.
  Two scenarios fail if a receipt settles only its own write.
- **Cost:** None.
- **Later:** No revocation covers another any more. The page sends all of them concurrently: see [the design](../decisions/portal-outbox-and-devices.md).
