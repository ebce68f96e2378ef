# `witness replace` forgets a confirmed revocation, or drops a healthy key

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Two halted replicas were replaced in turn, as the manual advised, and the witness then confirmed a history without a confirmed revocation.
  From an earlier copy of the witness directory, a replacement with no peer running and a second one dropped a healthy replica's key.
- **Cause:** `ReplaceReplica` required nothing of the peers, and ignored their list if it had its own sequence number.
- **Fix:** Both peers must answer, be admitted and have the list on which the new one is based. The peers' list wins at an equal sequence number.
  `--confirm-unverified-peers` skips the check after the loss of two disks. The manual advises a replacement only if both peers cosign.
- **Test:** `TestForkHaltsTheWitnessAndRaisesTheAlert` and `TestRolledBackWitnessReplicaNeverSignsAgain`.
- **Cost:** A replacement can no longer be prepared while a peer is down. It could not start then anyway.
