# The portal drops a revocation that was signed before it learned of a restore

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** A pending revocation vanished when the page learned of a restore. A mandate that another browser had granted since stayed active. Without such a mandate, the page invited the patient to rejoin.
- **Cause:** The revocation named the earlier cluster ID. The page took its rejection as final, and cleared all pending writes and outcomes.
- **Fix:** `revocations.js` signs it again with the same nonce, so all tabs send one payload. It finds the study by name, because a restore can reassign IDs.
  It keeps trying while a portal server still reports the earlier cluster, or the key is unreadable. A restore no longer clears the report of a rejected revocation.
  A first attempt signed the old study ID with a new nonce, and gave up at a server with the earlier description.
  That attempt also deselected every device after a restore. A mandate that only a restore ended now keeps its devices selected.
- **Test:** `TestRevocationSignedForEarlierClusterEndsLaterMandate` and `TestDeviceOfSuspendedMandateStaysSelected`, which both fail with the first attempt. Also `TestRevocationThatIsPendingDuringRestoreIsSaved`, and the restore scenarios of `TestDecisionScenarios`.
- **Cost:** Signing again lists the studies once. A revocation that release 116244a stored has no study name, and keeps its ID. If a restore lost the revocation of a removed device, a browser that never saw that revocation preselects the device.
- **Later:** A revocation now names the exchange and the study, so it needs no new signature: see [the design](../decisions/portal-outbox-and-devices.md).
- **The case's set-up:** An incomplete restore now suspends studies and grants. A copy that reconciles and reinstates passes. The tests above replace the case, as checked by another tester, a model.
