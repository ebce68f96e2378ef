# The documented repair of a damaged secret left a replica signing with a retired checkpoint key

- **Status:** fixed. No release had it.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A replica's secret was damaged before a rotation, and repaired as the error said. Its receipts and checkpoints then failed `verify`, while `status` showed a normal follower.
- **Cause:** [The checksum](damaged-secret-refuses-codes.md) kept the rotation from overwriting the secret. The repair copied the secret and its generation without the checkpoint key, and nothing compared them.
- **Fix:** A rotation overwrites a damaged secret again. A ledger refuses to start if its rotated secret does not match its checkpoint key or certificate. The repair names all four values.
- **Test:** `TestRotationRepairsOnlyTheSecretThatItReplaces` and `TestStartRefusesTheCheckpointKeyOfAnotherGeneration`. The tester's script and both controls pass.
- **Cost:** One key comparison at a start.
- **Regression:** The check first applied to every reader of a node directory, so one damaged certificate failed a whole `restore`. A second tester found that. Only a start checks it now.
- **What remains:** The check compares only the certificate's public key, because a retired authority may have signed it. With a damaged signature, that replica's receipts fail `verify` under a `cluster.json` from before the rotation: `TestKnownBugStartAcceptsACheckpointCertificateWithADamagedSignature`.
