# A blocked write held staff reads past their timeout, and stopped confirmations

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** With writes to the auditors' access log delayed by 60 s, 32 of 40 reads had no answer in 15 s. With a slow `cosigned-checkpoint.json`, that replica's receipts stayed unconfirmed.
- **Cause:** Both writes ran in the request's goroutine, without a timeout.
- **Fix:** The access log's write is part of the shared fsync, which a read awaits for 5 s. A report awaits the checkpoint's write for 500 ms.
- **Test:** `TestStaffReadWaitsForItsSyncOrIsRefused` and `TestCollectorKeepsTheLargestCheckpointWithAMajorityOfCurrentKeys`. The tester's 40 reads all got `unavailable` within 5 s.
- **Cost:** A restart during such a stall can withdraw confirmations until the witness reports again. By the code, listing a blocked access log still waits for it, and so do the periodic syncs of the other roles' logs.
