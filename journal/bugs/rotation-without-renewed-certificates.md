# A rotation left every replica without a secret

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Enrollment and checkpoints stopped after a rotation from an older copy of the cluster directory.
- **Cause:** Any certificate of a node's name counted as a recipient.
- **Fix:** Nodes report the serial number of their certificate, and a rotation that omits one is refused. A node that is down decrypts with a [previous key](renewed-replica-misses-rotation.md).
- **Test:** `TestRotationIsRefusedInACopyThatLacksARenewal`. It fails without the fix.
- **Cost:** One more field in statuses and heartbeats.
