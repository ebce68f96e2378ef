# The portal says "not contributing" while the open round still takes the update

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** A device contributed after the page had said "not contributing until you sign again". The contribution was under the signed terms.
- **Cause:** The audit reports coverage of the current terms, but an open round keeps its own.
- **Fix:** The status says that later rounds need a signature, and that a round which had begun can still include the patient unless they revoke. The same notice follows a spent budget after an amendment, and an owner without access. The audit's studies omit the round, so the notice does not depend on it.
- **Test:** `TestPatientSignsAgainAfterAmendmentAndRestore` requires the new text.
  It fails without the notice.
- **Cost:** None.
