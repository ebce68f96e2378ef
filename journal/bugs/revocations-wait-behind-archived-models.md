# Revocations wait behind a model's upload, which then detaches the archive

- **Status:** open. One attempt failed, and was undone.
- **Found by:** A model that reviewed the design. It was then reproduced on real processes.
- **Symptom:** With models of 4 MiB whose uploads took 4 s, revocations took up to 2.06 s, and a healthy archive was detached 3 times in 45 s. A restore after the loss of all replicas was not complete.
  This fails safe: the delay ends at the detachment timeout, `status` reports the detachment, and such a restore suspends every mandate.
- **Cause:** Every model is stored before its record, and so before all later records.
- **Failed attempt:** Commit c62b286f stored only a small mark before the record of a model of at least 65,536 parameters, and the model afterwards. Only the publication and the reads of that model waited for it, and a late model detached the archive.
  In one run, the slowest of about 240 revocations took 0.22 s, with no detachment. But it narrowed P11, and an independent tester, a model, found three new bugs:
  a [revived mandate](late-model-detaches-after-heartbeat.md), an [archive that stayed detached](pending-models-prevent-attachment.md), and a [study without any model](large-initial-model-is-lost.md).
- **A next attempt must:**
  - Let no detachment, whatever its cause, follow a heartbeat that says "attached" by less than the timeout. A restore relies on that interval. It must not hold back a detachment's record either.
  - Upload models concurrently, attach again under a steady stream of publications, and show the backlog in `status`.
  - Store a study's initial model before its record, and leave no restored version without a model.
  - Keep P11 as it is, and be tested with the three bugs' steps.
- **Test:** `TestKnownBugRevocationWaitsBehindAModelUntilTheArchiveIsDetached`.
