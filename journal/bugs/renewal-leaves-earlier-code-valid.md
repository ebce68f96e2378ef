# A renewal with `invite-all` left the earlier enrollment codes valid

- **Status:** fixed
- **Found by:** A model that reviewed the manual's limits, on real processes.
- **Symptom:** After a renewal, the earlier code enrolled a key, and the renewed one then failed. Whoever had a misdirected letter could so become the patient.
- **Cause:** `IssueEnrollmentCodes` stores nothing, so both codes had the same key generation.
- **Fix:** For a file with patient IDs, `invite-all` first commits `CancelInvitations` for each batch. That raises a count for each ID that is not enrolled.
  The count is added to [that of closures](close-leaves-replacement-code-valid.md), which the code's MAC covers and the state machine compares. So a redemption in flight is ordered against the renewal.
- **Rejected:** Enrolling the ID with the disabled key, as `invite --patient` does. Invited people would count as patients, their history would show replaced keys,
  and a renewal could not tell them from a patient who has lost a phone. New patient IDs, which would break the registrar's records.
- **Test:** `TestInvitedPatientsEnrollAndTheOthersGetNewCodes` and `TestCancellationOfAnInvitationIsStoredAndPrecedesARedemptionInFlight`.
- **Cost:** One record of up to 18 KB for each 1,000 rows, and a row and a map entry for each renewed ID. A renewal is refused below cluster version 4.
