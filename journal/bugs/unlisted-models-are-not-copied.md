# A wiped replica does not copy a model whose row, manifest, record and rounds are all lost

- **Status:** open
- **Found by:** the model that fixed [the case of two lost segments](lost-rows-and-manifests-lose-models.md). It repeats on real processes.
- **Symptom:** after `backup accept-loss` and a wipe, `status` exits with 0 although the replica lacks those files. No read serves them while the segments are lost. It takes the loss of four segments on every disk, or of three for a rollback and for a version that is no round's parent.
- **Cause:** the replica has no hash with which to name and verify such a file.
- **Fix:** partial. [The rounds now supply the hash](lost-rows-manifests-and-records-lose-models.md), unless the binary search meets a lost segment of the study's rounds. Without a hash, a copy needs a new procedure that lists a peer's files, and a copied file could be an unpublished candidate. `backup repair` restores the segments and the models.
- **Test:** `TestKnownBugWipedReplicaOmitsModelsThatNoSegmentLists` shows it.
- **Cost:** none.
