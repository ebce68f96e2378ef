# Behind a TCP proxy, devices do not fail over from a stopped aggregator

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With the shipped nginx file, the four rounds after an aggregator's crash had 23, 26, 32 and 36 of 36 devices.
- **Cause:** The proxy accepts the connection and closes it. A device that offers a standby token takes that for `not_due`, tries no other aggregator, and skips up to three rounds.
- **Test:** `TestKnownBugDeviceDoesNotFailOverFromAProxyThatClosesTheConnection` shows it.
