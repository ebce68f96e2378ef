# After a restore, a study outlived its owner's credential

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Rounds opened after the owner's only credential had expired.
- **Cause:** The fix of [the kept registry](restore-keeps-credential-registry.md) set `owner_expiry_ms` to 0, which stops nothing. The compatibility tests noticed, and ac4637a changed them to expect that 0.
- **Fix:** A study keeps the expiry until a certificate of its owner is registered or revoked. `verify` has the same rule.
- **Test:** ac4637a is reverted, so `TestVersion2BackupRestores` expects the recorded expiry again. `TestOwnersExpiryOutlastsRestoresUntilANewCertificateIsRegistered` covers the ledger and `verify`. All three fail without the fix.
- **Cost:** None.
