# Writes in progress at a replica during its removal got no answer

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** 24 revocations had no answer after 40 s, and were not committed. A later one at the same replica was relayed at once.
- **Cause:** A replica that does not serve sends no proposal, and `Write` chose between a proposal and a relay only on arrival. The monitor that ends calls asked only for a leader, which the probes still named.
- **Fix:** The monitor also ends every proposal, read barrier and wait for the log archive while the replica does not serve, for whatever reason, and also with `Fedfence-Wait`. `Write` then relays, and other calls get `unavailable`. The monitor checks the state once a second, so no call can miss the transition.
- **Test:** `TestWritesAreAnsweredByAReplicaThatCannotSendAndIsThenRemoved` failed without the fix. `TestCallEndsOnceItsReplicaStopsServingUnlessItIsRelayed`.
- **Cost:** Such a write waits up to 1 s. Calls with `Fedfence-Wait` now also take the monitor's mutex.
