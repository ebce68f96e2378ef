# The leader restarted its log archive session with "version is not committed on this replica"

- **Status:** fixed
- **Found by:** A model, in the logs of a long run. It was then reproduced on real processes.
- **Symptom:** `cannot use the log archive`, twice in 80 versions, with replicas on one core and an aggregator that could not stage on the leader. Each time, all writes waited for a new session, and `status` could show the error.
- **Cause:** A leader outside the majority that staged a model fetches it for the archive as soon as it has applied the record. A peer that has not applied it yet refuses, and any failed read ended the session.
- **Fix:** The read is repeated for 1 s before it ends the session.
- **Test:** `TestModelIsReadOnceAPeerHasAppliedItsRecord`. The same run then had no warning in 80 versions. It did not reproduce within one process, in 48 versions.
- **Cost:** A lasting failure to read a model is reported 1 s later.
