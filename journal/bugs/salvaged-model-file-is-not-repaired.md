# Neither a read nor the scrub repaired a model file of a lost segment

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** after such a file was deleted or corrupted on one replica, it answered `data_loss` although the others had the model. `status` exited with 0.
- **Cause:** the model counts as archived, so only a check of the files covered it.
- **Fix:** a read asks the peers if the replica has other files of that block. The replica also repeats the copy of a lost segment's models every 30 s.
- **Test:** `TestReadRepairsASalvagedFile` and, on real processes, `TestScrubRepairsACopiedModelOfALostSegment`. Both fail without the fix.
- **Cost:** while a segment of models is lost, a survey of the peers and a read of the copied files, at most about 50 MB per segment, every 30 s. A read of that block's lost model waits up to 2 s longer for a peer that does not answer.
