# A write waits 24 s at gateways that answer only probes

- **Status:** open
- **Found by:** a model, in [a review of the release](../measurements/release-review.md).
- **Symptom:** Behind a path that drops large packets, a write reached the voters only after 24 s.
- **Cause:** Such gateways look like busy ones, at which a write stays so that it [does not flood the voters](overdue-writes-flood-voters.md).
- **Test:** `TestKnownBugRevocationWaits24SecondsAtGatewaysThatAnswerOnlyProbes`, an expected failure.
