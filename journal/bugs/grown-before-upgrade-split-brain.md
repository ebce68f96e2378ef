# The original directory of a cluster that grew under 1f132b5 elected itself

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model.
- **Symptom:** Installed again while the others were unreachable, it acknowledged writes that the majority never had.
- **Cause:** Earlier releases wrote no `members.json`, so the directory equals that of a new single replica.
- **Fix:** `init` and `restore` write the file. Without it, a copied single replica that has never run waits for a leader.
- **Test:** `TestUnusedCopyOfSingleReplicaStartsOnlyWithItsMembersFile` failed without the fix.
- **Cost:** A single replica that an earlier release created but never ran must be created again, unless it starts in place.
