# After an incomplete restore, the portal offered to renew a mandate that a linked device had revoked

- **Status:** fixed
- **Found by:** A model, from the code of the related fix.
- **Symptom:** The restore lost the device's revocation, and suspended the mandate. The portal preselected the study among those to continue, so one confirmation signed it again.
- **Cause:** A device [resends a lost revocation](linked-revocation-not-resent.md) only for a mandate that the ledger lists to it. The ledger listed no suspended one, and rejected its revocation.
- **Fix:** `ListDeviceMandates` also returns `suspended_mandates`, and the state machine and `verify` accept a device's revocation of one. The portal then shows "Consent revoked", and offers no renewal.
  Until that device connects, only it knows of the revocation. So the portal preselects no suspended mandate, and a renewal takes a choice for each study.
- **Rejected:** Offering a renewal only after every device has connected. A lost phone would block it forever.
- **Remains:** A patient who selects the study before the device connects has signed a later grant, which stays.
- **Test:** `TestDeviceResendsALostRevocationOfASuspendedMandate`, `TestDeviceRevokesASuspendedMandateOnce`, `TestOneConfirmationRenewsTheChosenMandatesAfterRestore` and `test_open_patients_follow_a_restore`. `TestKnownBugPortalOffersToRenewAMandateThatAnOfflineDeviceRevoked` shows what remains.
- **Cost:** One more tap for each renewed study. The rule is part of cluster version 4. No earlier client sends such a revocation, so earlier logs replay to the same state.
