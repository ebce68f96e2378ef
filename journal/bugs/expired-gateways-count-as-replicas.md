# Expired certificates of gateways or former replicas disable the expiry check

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** With a correct clock, two servers with expired certificates named `gateway-0` and `gateway-1` received a patient's revocation.
- **Cause:** The fix of [device-clock-1970-blocks-revocation](device-clock-1970-blocks-revocation.md) counted every name with the ledger role. The cluster runs without those nodes, so they say nothing about the clock.
- **Fix:** Only the names of the listed voters count.
- **Cost:** A device whose clock is ahead needs a majority of the voters in its own list, by name. With one listed voter, that voter's expired certificate is still accepted.
- **Test:** `TestExpiredCertificatesOfUnlistedNodesAreRefused` and `test_expired_certificates_of_other_nodes_than_the_voters_are_refused`.
