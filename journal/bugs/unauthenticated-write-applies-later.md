# A write that got `BAD_SIGNATURE` applies once its key is registered

- **Status:** open for a write that precedes the enrollment or rotation of the patient key; fixed for recovery keys
- **Found by:** a model, from the code, while it fixed [the related bug](rejected-write-applies-later.md). A tester, also a model, added the key authorization and the second signature.
- **Symptom:** A copy of a rejected write applies if it arrives after the enrollment of its key. So did a revocation or a key authorization that preceded the authorization of its `signer_key`, and such a grant with a second P-256 signature.
- **Cause:** These rejections were not stored, and the stored hash of a grant included its signature.
- **Fix:** One rule covers all three writes with a `signer_key`. If the signature is invalid for that key, the rejection is final without a row. Otherwise the ledger stores the hash of the payload and the key, under the related bug's limit.
  Without a `signer_key`, the ledger cannot tell an early write from a forgery, and no write signs a time or the position of its enrollment. So bounded storage must eventually forget a rejection or withhold a final answer. For the same reason, the shared limit remains. Not tried: storing these writes too. After 10,000 forgeries, no client with a wrong key would get a final answer again.
- **Test:** `TestEveryWriteThatPrecededItsKeyAuthorizationStaysRejectedWithAnySignature` failed without the fix. `test/knownbugs/unauthenticated_write_applies_later.py` shows the open part.
- **Cost:** One row read per write with a `signer_key`, and one more signature check per rejected one.
