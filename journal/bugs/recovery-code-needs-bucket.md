# A recovery code cannot revoke while the bucket is unreachable

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** `patient recover` failed although all replicas were healthy.
- **Cause:** It read every contribution of the audit, to learn only positions.
- **Fix:** `GetAuditRequest.omits_contributions` reads no manifest. Recovery, enrollment, `patient reapply` and grants use it. They still need the patient's own records, which replicas never delete.
- **Test:** `TestConsentHistoryHasEveryWindowAndNeedsNoManifest`, which also shows that the full audit fails there.
  It fails if the history reads contributions. `TestMissingAndCorruptSegmentsAreRepaired` fails if the server ignores `omits_contributions`.
- **Cost:** A new request field. Replicas of 1f132b5 ignore it.
