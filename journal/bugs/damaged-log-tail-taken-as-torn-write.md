# A damaged last block of the Raft log passed as a torn write

- **Status:** fixed
- **Found by:** the independent tester of the ledger, a model.
- **Symptom:** A replica with a damaged last block voted as if intact, and an acknowledged revocation was lost.
- **Cause:** The only evidence that a record had been synced was the seal, in the same block.
- **Fix:** After each record is synced, the log's end is synced to `raft/watermark`, and only then acknowledged. A log that ends earlier is corrupt.
  Rejected on paper: one sync for both makes a torn write look like damage, so two of three could not resume after a power loss. A watermark that
  is synced with the next record leaves the last record unprotected after a power loss.
- **Test:** `TestDamagedLastBlockIsNoTornWrite`, `TestRecordFoundAfterCrashIsProtected` and `TestDamagedWatermarkIsReported` failed without the fix.
  `TestMajorityResumesAfterAllLosePowerWithTornWrites` and `TestLogOfEarlierReleaseGetsWatermark` guard against its side effects.
- **Cost:** Two syncs per append. In three alternating runs on a loaded guest, an append of 300 bytes took 683, 504 and 566 µs, against 319, 286 and 260 µs.
  The segments keep format 1. Replicas went from 1f132b5 to this build, back and forth again without a suspected rollback. The watermark assumes that a sector is written atomically.
  A copy of a running replica may now count as damaged.
