# A write that got `BAD_SIGNATURE` applies once its key is registered

- **Status:** open
- **Found by:** a model, from the code, while it fixed [the related bug](rejected-write-applies-later.md).
- **Symptom:** A copy of a rejected write applies if it arrives after the enrollment of its key. So does a revocation that preceded the authorization of its `signer_key`.
- **Cause:** These rejections are not stored.
- **Fix:** None. Not tried: storing them under the limit of the related bug. Without a `signer_key`, such a write must get the answer of any forgery, or it would disclose who is enrolled. After 10,000 forgeries, no client with a wrong key would get a final answer again. The portal resends the revocation on purpose, because a restore can lose the authorization.
- **Test:** `test/knownbugs/unauthenticated_write_applies_later.py` shows it.
- **Cost:** None.
