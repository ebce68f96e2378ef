# Appointments revealed the number of eligible patients

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** In a private study with criteria, check-ins with unknown keys gave the exact number of patients who had spent their budgets.
- **Cause:** Appointments were spread over 5 ms per covering mandate. The delay of a paused study and `cohort_capacity` used that count too, and an appointment's proof had the study's attendance in plain text.
- **Fix:** In such a study, the appointment of a device without coverage, and the spread of an uncontended round, use the number of grants instead. A snapshot carries that number, because it omits retired mandates. Proofs are encrypted, and `cohort_capacity` is withheld. A device with a mandate still learns from its own turns how contended the cohort is, as it must if rounds are to fill; `docs/reference/privacy.md` says so.
- **Test:** `TestAppointmentsDoNotCountSpentBudgets`, `TestUnknownKeyDoesNotSeeTheQueueOfAPausedStudy` and `TestAppointmentProofIsEncrypted`, which fail without the fix, and `TestSnapshotKeepsTheNumberOfGrants`.
- **Cost:** Two more HMACs for each proof that is issued or read, not measured. The field `FollowResponse.grant_counts`. The owner of such a study is not told of a reduced capacity.
