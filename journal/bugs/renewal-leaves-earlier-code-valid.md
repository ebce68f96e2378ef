# A renewal with `invite-all` leaves the earlier enrollment codes valid

- **Status:** open. No fix was tried
- **Found by:** A model that reviewed the manual's limits, on real processes.
- **Symptom:** After a renewal, the earlier code enrolled a key, and the renewed one then failed. Whoever has a misdirected letter can so become the patient.
- **Cause:** `IssueEnrollmentCodes` stores nothing, so both codes have the same key generation. Cancelling needs stored state for each invitation.
- **Test:** `test/knownbugs/renewal_leaves_earlier_code_valid.py`, an expected failure.
