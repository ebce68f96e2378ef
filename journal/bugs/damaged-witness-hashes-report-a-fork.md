# A witness replica with a damaged file reported a fork

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** After its file `hashes` was overwritten, a replica halted with "fork: witness-1 has other records than this replica", and the operator's `status` counts a halt as a fork.
- **Cause:** The stored hashes have no checksums, and only the root of the whole log was compared with the head.
- **Fix:** Each root is proven against the head before the replica compares or cosigns it. After damage the replica deletes its snapshot and exits, and its next start computes the hashes again.
- **Test:** `TestDamagedStoredHashIsNoFork`. The exit and the restart were checked only on real processes.
- **Cost:** One consistency proof per compared or cosigned size.
