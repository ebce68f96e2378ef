# A linked device trains after its own unanswered revocation

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Offline, a revocation by name stopped nothing. Revocations by ID were already stored after 1f132b5.
- **Cause:** The device had to ask the ledger for the study's ID before it stored anything.
- **Fix:** A revocation is stored with only a name if necessary, and the device stores its studies' names. A mandate whose name is unknown stops until the lookup. A resent revocation no longer ends a mandate that was granted after its receipt's position.
- **Test:** the scenarios `offline_revocation_survives_a_restart`, `offline_revocation_of_an_unknown_name_survives_a_restart`, `committed_revocation_does_not_end_a_later_grant` of `test/decisions`. Python's run fails without the fix.
  Go's run of all three fails if a lookup precedes the storing.
- **Cost:** `DeviceMandate.study_name` is new.
