# A voter with stalled tables withheld the acknowledgements that a majority needed

- **Status:** fixed. No release had it.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** One voter's table syncs were stalled during 2.4 million enrollments. After the leader was killed, revocations stopped for 24.7 s, until it returned. They had taken 0.4 s before. The leader also created a refused checkpoint twice a second.
- **Cause:** The [bound on the unapplied log](unapplied-log-exhausts-memory.md) applied to voters.
- **Fix:** Only gateways and learners withhold acknowledgements. A transfer waits up to 5 s for the previous restore before it is refused, which limits the checkpoints.
- **Test:** `TestVoterWithStalledAppliesKeepsAcknowledging` and `TestReceivedSnapshotsDoNotAccumulate` failed without the fix. On processes, revocations now took at most 0.29 s, and without the fix one was pending after 20 s (one run each).
- **Cost:** That voter's log and memory grow until its disk recovers, as in the last release. `status` exits with 1 meanwhile.
- **Rejected on paper:** Withholding only while the others are a majority. The leader then compacts its log, and the voter cannot restore a snapshot when it is needed.
