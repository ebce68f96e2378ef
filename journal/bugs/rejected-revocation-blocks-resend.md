# One rejected revocation blocks all later ones

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After a mistyped study ID, `resend_revocations` raised at every call and sent nothing else.
- **Cause:** A rejected revocation stayed pending, and the loop ended at the first exception.
- **Fix:** A final rejection removes the revocation and the stored grants that it covers, so training stays stopped. It is reported once, after the others are sent.
- **Test:** the scenarios `rejected_revocation_blocks_no_other` of `test/decisions`. Python's run fails without the fix.
  Go's run fails if a rejected revocation stays pending and ends the loop.
- **Cost:** None.
