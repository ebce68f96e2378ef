# An uncommitted statement reaches the nodes

- **Status:** fixed
- **Found by:** the independent tester of the root key, a model.
- **Symptom:** after `authority rotate` was killed and a node's credential was renewed, every authority command refused the only cluster directory as outdated.
- **Cause:** the command writes `trust.pem` before the cluster file that commits it, and a renewal copied that file into the credential. The node passed it on to the others.
- **Fix:** a credential gets the statement of the cluster file, and `trust.pem` keeps the earlier statements.
- **Test:** `TestRotationThatWasKilledBeforeItsCommitCanBeRepeatedAfterARenewal`.
