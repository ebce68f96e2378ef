# An expired credential keeps all its rights on an open connection

- **Status:** fixed
- **Found by:** the independent tester of auditing and access, a model.
- **Symptom:** 84 s after its expiry, a registrar read an audit, issued an enrollment code and replaced a patient's key.
- **Cause:** only the TLS handshake compared `NotAfter` with the time.
- **Fix:** a node closes every connection, accepted or dialed, when the peer's certificate expires. That covers all roles, streams and Raft.
  Each call of a person is also checked against the clock, and from cluster version 3 the state machine rejects a command whose credential has expired in ledger time.
  Enrollment codes still outlast their registrar's certificate: they were issued with authority, have their own expiry, and a routine renewal must not cancel patients' letters.
- **Test:** `TestConnectionEndsWhenThePeersCertificateExpires`, `TestExpiredCredentialIsRejectedFromClusterVersion3`. Both fail without the fix.
- **Cost:** one timer per authenticated connection. A renewed node reconnects once, when its previous certificate expires.
