# A replica with a slow clock served expired credentials

- **Status:** partly fixed
- **Found by:** a tester, a model.
- **Symptom:** At a replica whose clock was a day behind, an expired auditor exported the ledger, and an expired registrar got a code that replaced a patient's key.
- **Cause:** Only commands were checked against ledger time. Reads, `IssueEnrollmentCode`, handshakes and open connections used the node's own clock.
- **Fix:** A certificate expires by the node's clock or the majority's, whichever is later. A person's credential is checked at admission and before each message of the response. Once a second the replica also passes the confirmed time to its TLS layer, which refuses and disconnects expired certificates, those of nodes too.
- **Rejected:** ledger time itself. After a majority of clocks was years ahead, it would have expired every node's certificate for good, and the operator's access to `status` and `backup`. So the time is reduced by its lead over the confirmed clock, and nodes' certificates ignore an unconfirmed one.
- **Test:** `TestReplicaWithASlowClockRefusesACredentialThatExpiredInLedgerTime` and `TestCertificateExpiresByTheMajoritysTimeAtANodeWithASlowClock`.
- **Cost:** A call with a credential takes the core's mutex three more times, and once for each further message.
- **Second fix:** A follower at 280 ms with a slow clock confirms no clock itself, so it still served an expired credential for up to 5 s, as another tester showed.
  `GetMajorityTime` now uses the [median sample](distant-replica-has-no-time.md) there, also for nodes' certificates. `TestDistantReplicasEstimateLedgerTimeWithWrongClocks` covers it.
- **Remains:** A replica beyond 500 ms has no samples, and uses its own clock and the committed time. Aggregators check the certificates of their peers only by their own clock.
- **Expected failure:** `TestKnownBugDistantFollowerWithASlowClockExpiresCredentialsLate`, and on real processes `TestKnownBugAggregatorWithASlowClockAcceptsAnExpiredPeer`.
