# `invite-all` invites a footer, a second header or a row of units

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** `Total patients: 2` or `Mã BN` among numeric IDs got an invitation.
- **Cause:** only a fixed list of labels was refused.
- **Fix:** if at least half of the IDs are codes, with a digit or an `@`, the first and the last must be codes too. The error names the line. Labels among names, or between other rows, are still not found.
- **Test:** `TestLabelAboveOrBelowTheIdentifiersIsRefused`, which fails without the fix, and `TestListsWithMixedIdentifiersAreAccepted`.
- **Cost:** a patient such as `Baby of 1001` cannot be the first or last row of such a list.
