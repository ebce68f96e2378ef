# The footer `COUNT` is invited below `P1001` and `P1002`

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** `patient invite-all` issued an invitation for the footer. This was the stated cost of [another fix](invite-refuses-code-without-digit.md).
- **Cause:** Any alphanumeric code of the same length and case counted as evidence that IDs may lack a digit.
- **Fix:** A serial number with a prefix or a check letter is no such evidence. Among random codes, a word of their length and case cannot be distinguished from an ID, and is still invited.
- **Test:** `TestFooterWithTheLengthOfSerialIdentifiersIsRefused`, which failed without the fix.
- **Cost:** If every other ID of a list has that form, a first or last ID without a digit must be moved between other rows, as the error says.
