# A device whose clock is at 1970, or years ahead, cannot revoke

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Every call failed with "certificate is not yet valid" or "certificate has expired".
- **Cause:** TLS judged the validity period by the wall clock, which the libraries otherwise distrust.
- **Fix:** The authority, the server name and the node's revocation are verified as before, but at a time within the certificate's period. Its start is ignored, because every certificate begins in 2000.
  A certificate that has expired by the wall clock is refused until as many ledger nodes as form a majority have each completed a handshake with one. Those could not run, so the clock is ahead.
  A running majority therefore always has a node that the device accepts. An aggregator's expired certificate makes the device ask the ledger at once.
- **Rejected:** Ignoring expiry, after which one stolen, expired key could acknowledge a revocation. Counting failed handshakes, because anyone can replay a public certificate.
  Distrusting only a clock beyond the authority's expiry, because a renewed certificate ends years earlier.
- **Test:** `TestExpiredCertificateOfAMinorityIsRefused`, which fails without the fix, and `TestWrongWallClockBlocksNoRevocationAndSkipsNoVerification`, which cannot, because TLS did not read the injected clock.
  In Python, `test_wrong_wall_clock_blocks_no_revocation` and `test_expired_certificate_of_a_minority_is_refused`. Only the reproduction replaces the clock of OpenSSL. No Go process was run under a wrong system clock.
- **Cost:** A process whose clock is ahead loses one handshake with three replicas, and two with five. Whoever has the expired, unrevoked keys of that many ledger nodes is trusted.
  So is any expired key, by a device whose clock is before its expiry.
