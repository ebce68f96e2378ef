# One lost model stops the archival of all later models of its study

- **Status:** open
- **Found by:** a tester (a model), on real processes.
- **Symptom:** later small models stay in single files, and never reach the bucket. Only the log has a warning. Nothing more is lost.
- **Cause:** a study's segments of models are numbered without gaps, and each needs all 64 models.
- **Fix:** none. Two designs were examined and not built. A segment without the lost model has another hash on a replica that has it again, and replicas repair segments by hash, so intact models could count as lost. A block that stays in files ends the rule that archived versions are a prefix, on which the repair, the scrub, the file check and snapshots rely.
- **Test:** `test/knownbugs/lost_model_stops_archival.py` shows it.
- **Cost:** none.
