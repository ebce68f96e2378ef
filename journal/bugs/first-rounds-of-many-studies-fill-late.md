# The first rounds of many simultaneous studies can fill late

- **Status:** open
- **Found by:** `many_versions.json`, in the [final check](../final-check.md). It starts 80 studies with rounds of 1 s.
- **Symptom:** On an idle machine, 10 first rounds had 13 to 15 of their 16 devices after half of their duration, which fails the workload. They were full at their close, and the other 33,090 checked rounds met the limit.
  Beside other load, 8 later rounds filled late instead. Release 1f132b5 was not run.
- **Cause:** Not traced. All devices open their first connections together, and [a burst of them has delayed first rounds before](../full-cohorts.md).
- **Fix:** None was attempted, for lack of time.
- **Test:** `test/knownbugs/first_rounds_of_many_studies_fill_late.py` runs the first 8 s on four cores. On 32 cores, two such runs passed.
- **Cost:** None.
