# A wiped replica does not copy a model whose row, manifest and record are all lost

- **Status:** open
- **Found by:** the model that fixed [the case of two lost segments](lost-rows-and-manifests-lose-models.md). It repeats on real processes.
- **Symptom:** after `backup accept-loss` and a wipe, `status` exits with 0 although the replica lacks those files. No read serves them while the segments are lost. It takes the loss of three segments on every disk.
- **Cause:** the replica has no hash with which to name and verify such a file.
- **Fix:** none was built. The rows of the rounds have most hashes too, unless their segment is lost. Without a hash, a copied file could be an unpublished candidate. `backup repair` restores the segments and the models.
- **Test:** `TestKnownBugWipedReplicaOmitsModelsThatNoSegmentLists` shows it.
- **Cost:** none.
