# After an incomplete restore, the portal offers to renew a mandate that a linked device had revoked

- **Status:** open. No fix was tried
- **Found by:** A model, from the code of the related fix.
- **Symptom:** The restore loses the device's revocation, and suspends the mandate. The portal lists the study among those to continue, so a patient can sign it again by mistake.
- **Cause:** A device [resends a lost revocation](linked-revocation-not-resent.md) only for a mandate that the ledger lists to it, and the ledger lists no suspended one.
- **Test:** `TestKnownBugPortalOffersToRenewAMandateThatTheDeviceHasRevoked`, an expected failure, in which the device does not connect again.
