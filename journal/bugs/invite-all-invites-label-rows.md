# `invite-all` invites a label between other rows

- **Status:** open
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes.
- **Symptom:** The row `Ward B` between numeric IDs got an enrollment code. So did footers among names, user names and random codes.
- **Cause:** [Only the first and the last row](invite-footer-and-label-rows.md) are compared with the other IDs.
- **Fix:** None. Moving a real patient such as `Baby of 1001` between other rows is the only remedy for that refusal, so refusing inner rows needs another one. Among names, a label has the form of an ID.
- **Failed attempt:** 7c66da5d compared every row, and was reverted. A tester, a model, had lists of 100 random IDs refused at one without a digit, such as `PT_XNBCBKKV`, and a list of user names at `ALEE`. The only remedy was to alter real IDs. `TestInnerIdentifierWithoutADigitIsAccepted` has such lists.
- **Test:** `TestKnownBugLabelBetweenCodesIsInvited`.
