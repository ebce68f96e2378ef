# `up` failed with a removed replica

- **Status:** fixed
- **Found by:** A model, from the code and single runs.
- **Symptom:** It exited at `--start-timeout`.
- **Cause:** It waited for the readiness of a replica that is no member.
- **Fix:** Such a replica runs, and `up` does not wait for it.
- **Test:** `TestUpStartsWithAReplicaThatIsNoMember`. It fails without the fix.
- **Cost:** None.
