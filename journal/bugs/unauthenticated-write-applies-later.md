# A write that got `BAD_SIGNATURE` applies once its key is registered

- **Status:** fixed by [signed writes](../decisions/signed-writes.md). A late copy of a revocation may still apply, by design.
- **Found by:** a model, from the code, while it fixed [the related bug](rejected-write-applies-later.md). A tester, also a model, added the key authorization and the second signature.
- **Symptom:** A copy of a rejected write applies if it arrives after the enrollment of its key. So did a revocation or a key authorization that preceded the authorization of its `signer_key`, and such a grant with a second P-256 signature.
- **Cause:** These rejections were not stored, and the stored hash of a grant included its signature.
- **First fix (1716145b):** One rule covers all three writes with a `signer_key`. If the signature is invalid for that key, the rejection is final without a row. Otherwise the ledger stores the hash of the payload and the key, under the related bug's limit.
  Without a `signer_key`, the ledger stores the hash of the payload, while it has fewer than 5,000 rows of both kinds. A forgery for an enrolled key gets another hash. So it cannot block the authentic write, and it needs the same commit as an unknown patient's write.
  The remainder has no complete fix. The ledger cannot tell an early write from a forgery, and no write signs a time or the position of its enrollment. So bounded storage must eventually forget a rejection or withhold a final answer. Beyond the limit these writes still get `BAD_SIGNATURE`: with `unavailable`, no client with a wrong key would get a final answer again.
- **Fix:** A grant or key authorization signs the position that registered its key, so no later record can make it authentic. One without that position gets no final answer. Servers store no such rejection any more.
- **Test:** `TestWriteThatPrecededItsKeyGetsAFinalRejectionOnlyIfItCanNeverApply`.
- **Cost:** 20 bytes, and one row read outside apply, per grant.
