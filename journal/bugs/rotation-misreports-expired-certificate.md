# `node rotate-secret` reported an expired certificate as absent

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** with an aggregator's certificate expired, the error asked for another copy of the cluster directory.
- **Cause:** the rotation skipped expired certificates before it looked for the node's.
- **Fix:** the error names the expiry and `credential renew`.
- **Test:** `TestRotationReportsAnExpiredCertificate` fails without the fix.
- **Cost:** none.
