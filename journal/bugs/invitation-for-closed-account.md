# `patient invite --patient` did not say that the account is closed

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** It issued a code for a closed account, with the output for an open one.
- **Cause:** The code is intended: a patient who lost the key keeps the right to read the history, and the ledger still rejects every grant. But the registrar could take it for a reopening.
- **Fix:** The response and the output say that the account is closed.
- **Test:** `TestInvitationForAClosedAccountSaysThatItStaysClosed` failed without the fix.
- **Cost:** One more field in the response.
