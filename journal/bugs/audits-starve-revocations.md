# Audits starve revocations in an overload

- **Status:** open. Its case failed on 1716145b, and was not run on cluster version 4. No fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With 50 revocations and 300 audits a second on 10 Mbit/s, the revocations' p99 was 46 to 54 s.
- **Cause:** Priorities apply only after the TLS handshake, which is the scarce resource. Audits also dial again sooner than revocations.
- **Test:** None yet.
