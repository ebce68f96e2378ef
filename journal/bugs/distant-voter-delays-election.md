# A distant voter read its round trip as congestion, and delayed elections

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** For five minutes after its start, a voter at a round trip of 200 ms followed a dead leader for 2.4 to 2.7 s. It now does so for 0.4 s.
- **Cause:** The first estimate of the base round trip was at most 50 ms, because a replica may start on a congested link. The rest counted as a queue.
- **Fix:** Probes carry the sender's estimate, and a replica starts from that, or else from its own first sample. The test then showed repeated split votes at that distance, so the timeout of a repeated election grows with the round trip.
- **Test:** `TestDistanceDelaysNoElection` failed without either change.
- **Cost:** One probe field. Two replicas that both start on a congested link underestimate its queue until that first drains.
