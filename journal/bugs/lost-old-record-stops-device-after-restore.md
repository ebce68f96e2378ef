# After a restore, one lost record stops a device in private studies

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** A patient had once revoked all studies. After a restore and the loss of that record's segment, the patient could grant, but each round of their device failed with `data_loss`.
- **Cause:** A regression of [an earlier fix](restore-other-device-cancels-lost-charges.md). To sum the charges since a restore, the ledger read every earlier revocation of all studies, and every later grant and revocation.
- **Fix:** For an unavailable record it uses the result row, which needs no segment. If no readable restore names the device's cluster, the sum starts at the first unavailable record that could be one.
- **Test:** `TestDeviceMandateHasTheChargesSinceTheRestoreOfTheCountedCluster`.
- **Cost:** In that last case the device can count earlier charges twice, and stop before its budget is spent. The sum still needs the segments with the patient's later versions.
