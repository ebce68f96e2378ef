# Lost history blocked backups while a replica was down

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** `backup` saved no record, and `safe-to-stop` and `member remove` could be refused.
- **Cause:** A read answered `data_loss` only if every member answered again.
- **Fix:** That of [the blocked promotion](accepted-loss-blocks-promotion.md). Also, a read of a file that counts as lost answers `data_loss` unless it gets a copy within 1 s, so that a paused replica does not make it time out.
- **Test:** `TestAcceptedLossBlocksNothingWhileAReplicaIsDown`. Without the fix it fails before its backups, and the tester's script fails at the backup.
- **Cost:** If a copy reappears at a slow source, reads fail until the background repair has fetched it.
