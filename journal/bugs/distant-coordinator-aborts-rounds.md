# A distant coordinator keeps a study whose cohorts it cannot fill

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** at a round trip of 700 ms to the other aggregators, each round selected 92 of 100 devices, so a study that needed 95 never published. At 1.1 s, every second round of 20 s aborted, also with 1f132b5.
  At 600 ms, two studies with rounds of 0.4 and 1.5 s and mandates of a few seconds had no version for 38 s. That case was neither repeated nor traced.
- **Cause:** a probe may take 2 s, so no aggregator reports a link that is too slow for a round's calls. Above `quotaTimeout`, 600 ms, granted quota is neither used nor reclaimed, and only the coordinator selects devices.
  Above `collectTimeout`, 1 s, the coordinator resigns, and its successor cannot collect its updates. It retakes the study after 15 s.
- **Fix:** the timeouts of quota and collection [follow the measured round trip](../decisions/link-health.md). A link above 500 ms is reported as distant, which moves the study between two rounds,
  and the updates that an excluded aggregator already has are still collected. Earlier, two attempts ran on real processes, once for each cell below, and neither was kept.
  The first counts a probe above `quotaTimeout` as failed. It fixes a lasting delay, but a delay that begins during a round then excludes aggregators whose updates could have been collected.
  The second declines the study for four rounds after a resignation. Each return still aborts a round, and a coordinator at 700 ms never resigns.

  | Published rounds | Unchanged | First attempt | Second attempt |
  | --- | --- | --- | --- |
  | 1.1 s | 4 of 7 | 8 of 8 | 6 of 7 |
  | 700 ms, a minimum of 95 | 0 of 7 | 8 of 8 | not run |
  | 700 ms in the last 40% of each round, a minimum of 80 | 4 of 4 | **1 of 4** | not run |

- **Test:** `TestStudyLeavesACoordinatorBeyondTheSupportedRoundTrip` has 40 full rounds at 700 ms and at 1.1 s. It was the expected failure.
- **Cost:** a link that lengthens is noticed after 4 to 8 s, and a round that closes meanwhile can still be short.
