# Two of four clocks set ledger time

- **Status:** fixed
- **Found by:** the independent tester of the area "leads", a model.
- **Symptom:** Ledger time jumped by 24 h, and mandates expired.
- **Cause:** The quorum was `(n+1)/2`.
- **Fix:** It is `n/2+1` of the voters and of the learners that have ever started.
- **Test:** `TestHalfOfTheClocksDoNotSetLedgerTime` failed without the fix.
- **Cost:** Rounds stopped while half of the members were down, until [a later fix](stopped-learner-stops-ledger-time.md).
