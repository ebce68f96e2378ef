# The first rounds of many simultaneous studies filled late

- **Status:** fixed
- **Found by:** `many_versions.json`, in the [final check](../measurements/final-check.md). It starts 80 studies with rounds of 1 s.
- **Symptom:** On an idle machine, 10 first rounds had 13 to 15 of their 16 devices after half of their duration, which fails the workload. On 8 cores, 120 rounds were late.
- **Cause:** Each selection of a small cohort needed its own call for quota, and those calls queued behind the first handshakes on an aggregator that the governor kept on one core.
- **Fix:** A block has a unit for each waiting check-in, and a late call requests a core. See [quota waits](../decisions/quota-waits.md).
- **Test:** `TestBlockOfASmallCohortHasAUnitForEachWaitingCheckIn`. Only the workload shows the effect of the request for a core. The expected-failure test is deleted, because on its four cores the result depended on their speed.
- **Cost:** An aggregator uses more cores, and so more CPU time, while its calls are late.
