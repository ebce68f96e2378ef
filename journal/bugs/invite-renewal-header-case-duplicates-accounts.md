# Renewing invitations under a respelled header gives every patient a second account

- **Status:** fixed
- **Found by:** an independent tester, a model. 1f132b5 has it too.
- **Symptom:** After a tool had renamed a column of the output to `FEDFENCE_PATIENT_ID` or `Fedfence Patient Id`, `patient invite-all` drew a new ID for every row, also for enrolled patients, and exited with 0.
- **Cause:** `ReadList` matched `--id-column` by its folded name, but its own columns only exactly.
- **Fix:** It matches those names by their letters and digits. It refuses two respellings of one column, and a longer name such as `fedfence_patient_id_x`, which a join produces. The error for an edited output now says how patients keep their IDs.
- **Test:** `TestRenewalKeepsPatientIDsUnderARespelledHeader`.
- **Cost:** None.
