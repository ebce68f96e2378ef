# A probe that lost most updates removed the cohort limit

- **Status:** fixed
- **Found by:** a model, from the code. It was not shown on real processes.
- **Symptom:** After a limited round with 40 updates, a probe with 20 of 100 restored the full cohort.
- **Cause:** Any probe that reached `min_contributors` counted as a success.
- **Fix:** The limit stays if the probe was overloaded and had fewer updates than the round before it.
- **Test:** `TestOverloadedProbeKeepsALimitThatYieldsMoreUpdates` failed without the fix.
- **Cost:** If the overload ends just after such a probe, the cohort is reduced until the next probe.
