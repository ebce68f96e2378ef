# A grant from a recovered file extends an active mandate

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A mandate of 7 days was superseded by one of 365.
- **Cause:** The default expiry came from the grants in the identity file.
- **Fix:** It comes from the audit's active mandate, unless that mandate's revocation is pending.
- **Test:** `test_grant_from_a_recovered_file_keeps_the_expiry`, which fails without the fix, and `TestGrantCommandKeepsTheActiveExpiryAndUndoesNoLaterRevocation`.
- **Cost:** One audit for each grant without an expiry.
