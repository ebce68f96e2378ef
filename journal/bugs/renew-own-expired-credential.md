# The renewal of one's own expired credential was not registered

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** `credential renew` advised registering the new credential with the expired one.
- **Cause:** It always used the previous credential for the registration.
- **Fix:** It uses the new one if the previous one has expired.
- **Test:** `TestRenewalOfTheOwnExpiredCredentialRegistersItself`. It fails without the fix.
- **Cost:** None. If that name was ever revoked, another operator must register the renewal.
