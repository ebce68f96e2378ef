# The portal says that the link of a key replacement is no longer needed

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** For up to 15 s, the page called the only way back into the account unneeded. After a closure, it said that the invitation for the new account was for another person.
- **Cause:** It compared only the patient IDs, and opening a link started no refresh.
- **Fix:** A link starts a refresh, and is called unneeded only once the ledger has accepted the key since. With a closed account, the page says to remove its key first, and keeps the code for the form.
- **Test:** `TestLinkOfKeyReplacementOrNewAccountLeadsToEnrollment`, which fails without the fix.
- **Cost:** None.
