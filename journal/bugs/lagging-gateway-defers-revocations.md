# A gateway whose apply lags defers revocations by 250 ms

- **Status:** fixed
- **Found by:** a model, in the [stage times of a tenfold run](../measurements/time-breakdown.md#a-revocation).
- **Symptom:** In the storm, 2.0% of the revocations waited more than 245 ms outside their handshake and commit. Twice as many waited 250 to 300 ms as 200 to 250 ms.
- **Cause:** A replica whose apply lagged by 50 ms left every new handshake pending for 250 ms, so that [its clients would hedge](../decisions/hedged-writes.md).
  But a write needs no local apply: the leader answers it. Once started, the deferred writes spent a median of 29 ms between their gateway and the leader.
  Nine in ten of them also gained nothing from a hedge. Probably a stalled machine answers the TCP handshake late too, which its client takes for a long round trip. Several gateways can also lag together.
- **Fix:** Only reads are deferred. They do wait for the local apply, and their CPU time competes with it.
- **Test:** `TestLagDefersNoWrite`. `TestLaggingServerDefersReads` replaces a test that deferred a connection of any class.
- **Cost:** An audit from an earlier library does not name its class, and waits at the lagging replica.
