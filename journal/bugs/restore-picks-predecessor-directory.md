# The order of the sources decided the verdict of a second restore

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** With a backup first, `restore` used the predecessor's cluster directory. Its credential was refused, so a complete log counted as incomplete, or the staff's certificates were not copied.
- **Cause:** The first directory was taken before the cluster was selected, and a mismatch was ignored.
- **Fix:** The directory of the selected cluster is preferred, and the root file may be in any candidate. The command says so if it has only another cluster's directory.
- **Test:** `TestClusterDirectoryIsThatOfTheSelectedClusterInEitherOrder`.
- **Cost:** None.
