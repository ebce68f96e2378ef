# The earlier format of a rejected grant applies later

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** A grant was rejected, or had expired. Its form without a validity, with the request's `earlier_format_signature`, then created a mandate. No client of the project sends that form, but whoever relays or stores the request can. A linked device could likewise repeat a listed key authorization.
- **Cause:** [That signature](grant-format-stops-earlier-devices.md) is also valid for a write of an earlier client, which has another write ID and no expiry. A later revocation or device removal did stop it.
- **Fix:** The nonce of a write with both signatures begins with `expiry`, and the ledger refuses such a payload without a validity, in every state. 80 bits of the nonce stay random.
- **Rejected:** A permanent row for the earlier format of each rejected grant: it would miss a request that never arrived, and bring back the limits on rows.
- **Test:** `TestEarlierFormatOfARejectedGrantNeverApplies`.
- **Cost:** One grant in 2⁴⁸ of an earlier client is rejected, and must be signed again.
