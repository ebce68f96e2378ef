# A restore lost the leader preference

- **Status:** fixed
- **Found by:** the author of the preference, a model.
- **Symptom:** After a restore, the leader could stay in a site that the operator had not preferred.
- **Cause:** The preference was only on the replicas' disks.
- **Fix:** The leader stores it in the archive beside the cluster file. `restore` takes the latest one of the archives, the surviving node directories and the old cluster directory, and keeps the targets that the new cluster has.
- **Test:** `TestRestoreKeepsTheLeaderPreferenceFromTheArchive`.
- **Cost:** A backup has no preference, and the archive gets a change within a second.
