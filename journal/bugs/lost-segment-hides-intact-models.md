# A lost segment of models hid 63 intact files, and `member remove` dropped their only copy

- **Status:** fixed
- **Found by:** a tester (a model), on real processes. Release 1f132b5 has it too.
- **Symptom:** two replicas lost a segment of models. The third lacked one model of that block, and so had the other 63 in files. The two answered `data_loss` for all 64, and `member remove` removed the third. It takes a fault on every disk.
- **Cause:** a replica that referred to a segment asked its peers only for that segment, and a lost segment blocks no removal.
- **Fix:** from cluster version 3, a replica asks its peers which models of a lost segment they have as files, and copies those. Until then its files count as unchecked, so `member remove`, `safe-to-stop` and `status` wait.
  Each file check asks again, and the copies are deleted after a repair of the segment. A gateway reads such models from the replicas.
  Two earlier designs were not built. One counted each lost segment as 64 lost models too. The other copied within the segment's repair, where two replicas could wait for each other.
- **Test:** `TestReplicasCopyTheIntactModelsOfALostSegment`, on real processes, fails without the fix. `TestSalvageSkipsCorruptFilesAndReportsAFailedWrite` and `TestGatewayReadsTheFilesOfALostSegmentFromReplicas` cover the model store.
- **Cost:** two new fields in `ListMissingHistory`. While segments of models are lost, each file check sends each peer one request per 128 of them, and waits up to 1 s for each.
  If a peer fails between reporting a segment absent and listing its files, a removal needs `--accept-loss` or `backup accept-loss`.
