# After the loss of a block's version rows, manifests and records, disk replacements dropped its intact models

- **Status:** fixed
- **Found by:** the model that fixed [the case of two lost segments](lost-rows-and-manifests-lose-models.md).
- **Symptom:** after `backup accept-loss` and a wipe, `status` exited with 0 although the replica lacked those files. No read or backup had them.
- **Cause:** the model store and a backup's snapshot took hashes only from those three segments.
- **Fix:** both also search the rounds: one published the version, and the next has its hash as `parent_model_hash`. [Some versions have no such source](unlisted-models-are-not-copied.md).
- **Test:** `TestModelsOutlastTheLossOfTheirVersionRowsManifestsAndRecords`, on real processes, fails without the fix.
- **Cost:** a binary search of the study's rounds for each lookup of such a version.
