# One node's damaged checksum kept `node revoke` of another node from finishing

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** The rotation committed, the command exited with 1, and `cluster.json` lacked the revocation. A repeat failed alike.
- **Cause:** The command returned at the first node directory that did not load, before it wrote the cluster file. [The checksum](damaged-secret-refuses-codes.md) added a way to fail.
- **Fix:** A checksum mismatch does not stop a rotation from being saved, and remains for that node's start unless its secret is replaced. Any other error of a node directory is reported after all other writes.
- **Test:** `TestRevocationIsSavedBesideADamagedNodeDirectory`. The tester's script and its control pass.
- **Cost:** The command does not mention the mismatch.
