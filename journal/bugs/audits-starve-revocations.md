# Audits starve revocations in an overload

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With 50 revocations and 300 audits a second on 10 Mbit/s, the revocations' p99 was 46 to 54 s.
- **Cause:** Priorities apply only after the TLS handshake, which is the scarce resource. Audits also dial again sooner than revocations.
- **Fix:** The ClientHello names a revocation or a read. The classes share the handshakes and the pending queue by the weights of the CPU gate. The p99 fell from 42.8 s at `dade5696` to 0.75 s.
- **Test:** `TestRevocationsPassNewerReadsWhichKeepAShare`, `TestFullQueueRefusesAReadBeforeAnOlderRevocationAndNamesADelay` and `TestHandshakeNamesThePurposeOfACall`.
- **Cost:** An observer of the network can read the name. Anyone can offer it, and then competes with revocations, as every connection did before. An earlier library's audits still compete with its revocations.
