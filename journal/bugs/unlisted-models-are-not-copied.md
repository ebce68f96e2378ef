# A wiped replica does not copy a model whose row, manifest, record and rounds are all lost

- **Status:** fixed
- **Found by:** the model that fixed [the case of two lost segments](lost-rows-and-manifests-lose-models.md). It repeats on real processes.
- **Symptom:** after `backup accept-loss` and a wipe, `status` exits with 0 although the replica lacks those files. No read serves them while the segments are lost. It takes the loss of four segments on every disk, or of three for a rollback and for a version that is no round's parent.
- **Cause:** the replica has no hash with which to name and verify such a file.
- **Fix:** a file's name has its hash. For each block with such a version, the replica asks its peers for their files between the nearest known rounds, and copies them under those names. It counts as recovered only after that. A copied file could be an unpublished candidate, but no read serves a file unless a version names its hash. It needs cluster version 4, because earlier releases list no files.
- **Test:** `TestWipedReplicaCopiesModelsThatNoSegmentLists`.
- **Cost:** while a segment is lost, each replica reads the rows of its unarchived versions every 30 s.
