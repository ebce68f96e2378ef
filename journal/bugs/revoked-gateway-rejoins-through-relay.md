# A revoked gateway rejoins through a replica that is no member, and keeps receiving the whole ledger

- **Status:** fixed
- **Found by:** the independent tester of the operator's tools, a model.
- **Symptom:** seconds after `node revoke`, the gateway was a member again and applied every later record.
- **Cause:** only the TLS peer was compared with the revoked names. A replica that is no member never learns of a revocation, and relayed in both directions.
- **Fix:** a replica drops a relayed envelope from a revoked origin, gives no relay an envelope for a revoked recipient, and as leader adds no revoked name.
- **Test:** `TestRevokedGatewayGetsNothingThroughARelay`, which fails without the fix.
- **Cost:** none.
