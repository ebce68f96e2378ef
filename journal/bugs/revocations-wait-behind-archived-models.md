# Revocations waited behind a model's upload, which then detached the archive

- **Status:** fixed
- **Found by:** A model that reviewed the design. It was then reproduced on real processes.
- **Symptom:** With models of 4 MiB whose uploads took 4 s, revocations took up to 2.06 s, and a healthy archive was detached 3 times in 45 s. A restore after the loss of all replicas was not complete.
- **Cause:** Every model was stored before its record, and so before all later records.
- **Fix:** For a model of at least 65,536 parameters, a small mark precedes the record, and the model follows. The leader announces a second position, through which the archive has every model.
  Only the publication, the creation and the reads of such a model wait for it. The coordinator serves its own copy only after the publication's acknowledgement. A new leader finds unfinished uploads by their marks,
  and an attachment's record waits for all earlier models. The upload has the timeout, and the time of its size at 1 MiB/s.
- **Result:** In one run each of the same script, with SeaweedFS on a loaded machine, the slowest of about 240 revocations took 0.22 s instead of 2.06 s, with no detachment. The study published 8 versions instead of 11, because it now waits for the archive.
  All replicas were then destroyed during an upload, after one more revocation. The log was complete, and training continued after a rollback.
- **Rejected:** Deferring small models too. That saves no request, and a share of all restores would have a version without a model. Making all reads wait for the model would have stopped the aggregators' heartbeats for the whole upload.
- **Tests:** `TestRevocationDoesNotWaitForALargeModelButItsReadersDo`, `TestArchiveThatRefusesALargeModelIsDetachedUntilItHasIt` and `TestStagedModelIsServedOnlyAfterItsPublicationIsAcknowledged`.
- **Cost:** The format has `pending-models/`, and envelopes a second position. Audits and lists can show a large version before the archive has its model. If all replicas are lost then, that version has no model, and its study needs a rollback.
  Without `s3:DeleteObject` the marks stay, so a deleted large model counts as lost and not as damage.
