# A browser whose key a restore lost says that nothing trains

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** The page said "Nothing trains on your data" while a mandate was active.
- **Cause:** The message stated a consent state that the page could not read.
- **Fix:** It says that it cannot read the record, that consent may be in force, and that an older code may work. The messages for an unknown recovery code and for a lost revocation had the same mistake. "Nothing trains" now needs a current audit and no pending write.
- **Test:** `TestBrowserWithLostCodeDoesNotSayThatConsentHasEnded`, which fails without the fix.
- **Cost:** None.
- **The case's set-up:** An incomplete restore now suspends studies and grants. A copy that reconciles and reinstates passes. The tests above replace the case, as checked by another tester, a model.
