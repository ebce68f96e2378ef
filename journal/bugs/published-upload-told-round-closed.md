# A device was told `round_closed` for an update that was published and charged

- **Status:** fixed
- **Found by:** `TestOnlyReviewersAndAuditorsLearnMandateIndexes`, which hung in about half of its runs.
- **Cause:** while the upload waited for its confirmation, the round was published with it, and the charge retired the mandate. The acknowledgement found the mandate uncovered, and sent no response. The resent upload was refused.
- **Fix:** a collection that found the mandate covering counts as evidence too, for as long as the view of that collection is fresh.
- **Test:** `TestUploadWhoseVersionRetiresItsMandateDuringTheWaitIsAcknowledged`.
