# `safe-to-stop` counts a replica that can store no model

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With one replica below its disk reserve, the command approved the stop of another. No version was published afterwards.
- **Cause:** The command reads `ReplicaStatus.disk_reserved` only once that replica lacks a model.
- **Test:** None yet.
