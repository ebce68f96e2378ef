# Some tests of the scheduler fail with other seeds

- **Status:** open
- **Found by:** running the tests with `-seed-offset`.
- **Symptom:** With 12 fresh offsets, 12 runs of five tests fail, against 40 before the latest fixes. Half are `TestCohortsFillInRandomWorkloads`: about 0.3% of its 172 workloads have a short round.
- **Cause:** Only a device that connects can be invited earlier, and arrivals vary. [The measurements](../measurements/scheduler-seeds.md) trace each test.
- **Attempts:** See there.
- **Test:** `TestKnownBugRandomWorkloadHasAShortRound`.
