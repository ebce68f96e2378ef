# A finally rejected consent write applies later

- **Status:** open for a write that precedes its key; fixed for the revocation
- **Found by:** a tester (a model).
- **Symptom:** a duplicate applied after the cause had ended: a revocation of an unused study ID, and a grant that preceded the authorization of its key.
- **Cause:** only rejections of authenticated grants were stored.
- **Fix:** from cluster version 3, the revocation's rejection is stored too. The grant's is not. It is unauthenticated, so anyone could fill the disk or a patient's quota with such rows. Answering `unavailable` instead would make every client with a wrong key retry forever. This breaks P1 for a client that signs with a new key before it has the key's receipt. The libraries wait for it.
- **Test:** `TestRevocationOfAnUnknownStudyStaysRejected`, which fails without the fix. `test/knownbugs/rejected_write_applies_later.py` shows it.
- **Cost:** two row reads per revocation, for a patient who has a stored rejection.
