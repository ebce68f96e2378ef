# A list of alphanumeric IDs is refused if its last ID has no digit

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** `patient invite-all` refused `XKWQPT` after `7KQ2XD`. This was never released.
- **Cause:** [Another fix](invite-footer-and-label-rows.md) took any first or last ID without a digit for a label.
- **Fix:** An ID with the length and the letter case of an alphanumeric code in the list is a code.
- **Test:** `TestListsWithMixedIdentifiersAreAccepted` failed without the fix.
- **Cost:** A label of one word with that length and case is invited, [except among serial numbers](invite-uppercase-footer.md).
