# One start as root locked the service out of its node directory in a group-writable volume

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** The volume was root's, with mode 2775. After root had run the replica once, the service exited with `permission denied`, and the advice to delete `members.json`.
- **Cause:** A regression of [the rule for planted entries](root-output-goes-to-planted-file.md). Such a node directory cannot be told from a planted one, so root's files in it stay root's.
- **Fix:** A ledger, gateway or aggregator refuses to run as root there, before it writes. A permission error no longer advises a deletion.
- **Rejected:** Trust in a directory whose owner also owns the node's key. That user can replace the key between its load and the check.
- **Test:** `TestServersOfRootRefuseAServiceUsersDirectoryInAGroupWritableVolume`, which is skipped without root.
- **Cost:** A deployment that always runs as root in such a directory must change its owner. Other commands, the witness and the Python client still leave root's files there.
