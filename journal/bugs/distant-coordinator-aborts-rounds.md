# A distant coordinator keeps a study whose cohorts it cannot fill

- **Status:** open
- **Found by:** a tester, a model, on real processes.
- **Symptom:** at a round trip of 700 ms to the other aggregators, each round selected 92 of 100 devices, so a study that needed 95 never published. At 1.1 s, every second round of 20 s aborted, also with 1f132b5.
- **Cause:** from the code and the logs: granted quota arrives after `quotaTimeout`, and is neither used nor reclaimed. Above `collectTimeout` the coordinator resigns, but retakes the study after 15 s.
- **Fix:** none was built. A coordinator could decline studies while its probes of most nodes are slow, and another aggregator's are not.
- **Test:** `test/knownbugs/distant_coordinator_aborts_rounds.py` shows the case of 700 ms. In the simulation, whose rounds take 1 s, the study moves instead.
- **Cost:** none.
