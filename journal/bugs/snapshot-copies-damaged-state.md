# A snapshot copied a damaged block to an intact replica

- **Status:** fixed
- **Found by:** the independent tester of the ledger, a model.
- **Symptom:** After one flipped bit on the leader and a snapshot, two of three replicas quarantined their data, and the cluster stopped for good.
- **Cause:** A checkpoint links to the tables, and the stream's checksum was computed over the damaged bytes.
- **Fix:** Sender and recipient verify every block checksum of each table. A damaged sender exits and quarantines its data, [once the other voters are a majority](failed-checkpoint-ends-majority.md). The recipient refuses the snapshot before its log names it, also one from an earlier release.
- **Test:** `TestSenderOfSnapshotFindsItsDamagedBlock` and `TestRecipientRefusesDamagedBlockAndKeepsItsState` failed without the fix.
- **Cost:** Each end reads and decompresses the tables once more; not measured. Nothing scrubs the live state, so damage that an earlier release has already copied stays latent.
