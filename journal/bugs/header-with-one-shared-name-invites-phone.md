# invite-all invites phone numbers below a second header with one shared name

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** a phone number was invited as an ID. This was never released.
- **Cause:** an earlier fix replaced the list's own check with one that needs two shared names.
- **Fix:** a row with the ID column's name, and without a number or an email address, is refused too.
- **Test:** `TestSecondHeaderWithTheIdentifierInAnotherColumnIsRefused`, which fails without the fix.
- **Cost:** none.
