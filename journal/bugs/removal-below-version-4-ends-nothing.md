# A device removal below cluster version 4 ends nothing

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** A removal that was stored offline, and sent during a rolling upgrade, got a final rejection. The device kept training.
- **Cause:** Version 3 has no removal, and the clients took its refusal for an answer.
- **Fix:** The client revokes each study whose active mandate names the device, and signs no grant for it. The libraries send the removal again with each grant or revocation, and the portal once it sees version 4. Keeping it pending was rejected: it would end nothing, and block all grants, until the upgrade.
- **Test:** `TestRemovalBelowClusterVersion4RevokesAndIsSentAfterTheUpgrade`, and its equivalents for Python and the portal. All three simulate the answers of version 3.
- **Cost:** Until then, another client of the patient can name the device.
