# A revocation that the page of 116244a signed with a recovery code is never resent

- **Status:** fixed
- **Found by:** a model that tested the fixes of the portal independently.
- **Symptom:** A browser returned to the old page before it had registered the new worker's path. Its revocation was refused and reported, and the mandate outlasted the upgrade.
- **Cause:** That page omits `signerKey`. No server of this release takes part in the return, so none can prevent it.
- **Fix:** The new page signs the refused payload again, unless the patient has dismissed the report. Waiting for the registration before accepting a recovery code was rejected, because it would delay revocations.
- **Test:** `TestRevocationThatVersion1SignedWithoutSignerKeyIsSentAgain`, which fails without the fix.
- **Cost:** The revocation waits until the browser has the new page again.
