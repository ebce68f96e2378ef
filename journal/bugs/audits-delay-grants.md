# A flood of audits delays the libraries' grants

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** Read from the code: a grant first read an audit page for its validity, with the priority and the slots of audits.
- **Cause:** Only the audit had the key's position.
- **Fix:** `GetKeyPosition` reads one row, in its own lane, with a grant's priority. Python still reads an audit for the default expiry, and the ledger's time from an expired audit request.
- **Test:** `TestKeyPositionHasThePriorityOfAGrant`. `TestWritesSucceedAfterAReadOfAStaleLedgerTime` grants through a ledger that serves no audit.
- **Cost:** None.
