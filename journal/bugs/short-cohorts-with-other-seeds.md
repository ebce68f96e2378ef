# Some tests of the scheduler fail with other seeds

- **Status:** open
- **Found by:** running the tests with `-seed-offset`.
- **Symptom:** With 24 fresh offsets, 38 runs of seven tests fail. 11 are due to [the link's limit](link-limit-outlasts-short-rounds.md), and 16 are `TestCohortsFillInRandomWorkloads`: about 0.3% of its 172 workloads have a short round.
- **Cause:** Only a device that connects can be invited earlier, and arrivals vary. [The measurements](../measurements/scheduler-seeds.md) trace each test.
- **Attempts:** See there.
- **Test:** `TestKnownBugRandomWorkloadHasAShortRound`.
