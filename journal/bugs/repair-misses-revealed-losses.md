# `backup repair` exited with 0 while a model that a repaired segment lists was still lost

- **Status:** fixed
- **Found by:** a model that read the code. It repeated on real processes.
- **Symptom:** a model's file and the four segments with its hash were lost. `backup repair` repaired the segments and exited with 0 without the model, which the backup had.
- **Cause:** the file check skips versions that only lost segments list, and their repair started no new check. The command listed the losses only once.
- **Fix:** such a repair expires the replica's last check, so `status` waits for the next. `backup repair` waits for it too, and makes a second pass.
- **Test:** `TestRepairCoversTheLossesThatARepairedSegmentReveals`, on real processes, fails without the fix.
- **Cost:** after it has repaired a segment of the ledger's state, the command fails if a recipient still checks or copies history 2 minutes later. If segments remain lost, it rebuilds the backup's ledger twice.
