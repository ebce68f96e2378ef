# An aggregator ignores a raised CPU limit until it restarts

- **Status:** fixed
- **Found by:** A reviewer of the code, a model.
- **Symptom:** After its affinity mask grew from 2 to 8 cores, `GOMAXPROCS` stayed at 2 or below under load.
- **Cause:** Setting `GOMAXPROCS` ends the runtime's tracking of the mask and of the container's limit, and the governor read its maximum once.
- **Fix:** While the governor withholds no core, it returns the setting to the runtime, and adopts the result as its maximum. The variable `GOMAXPROCS` still fixes it. The same load then reached 8.
- **Test:** `TestGovernorAdoptsTheRuntimeLimitWhenItWithholdsNoCore` failed without the fix. A cgroup's limit was not tried.
- **Cost:** None measured. A change is noticed only once the load needs the previous maximum, and the device port's batch size and listen queue keep their sizes from the start.
