# A cold start repeated a slow snapshot, or never ended

- **Status:** fixed
- **Found by:** an earlier test run, examined by a model.
- **Symptom:** In the simulation, with one of three replicas down, a snapshot of 3 s was sent twice. With one of 40 s, the other two did not both serve within 200 s.
- **Cause:** Recovery timed out after 2 to 16 s, and began a new incarnation and term. The recipient discards a snapshot of an earlier one.
- **Fix:** The timeout excludes the time for which the leader sends a snapshot: at its recipient, and at a leader whose quorum needs that recipient.
- **Test:** `TestColdStartSendsASlowSnapshotOnce` failed without the fix.
- **Cost:** Probes have a new field, which earlier releases ignore.
