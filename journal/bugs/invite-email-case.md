# One email address in two letter cases gets two accounts

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** both rows were invited.
- **Cause:** identifiers were compared exactly.
- **Fix:** `addIdentifier` refuses two spellings of one identifier, and names both lines.
- **Test:** `TestSpellingsOfOneIdentifierAreRefused`. The case failed at 1f132b5.
  The test fails if only equal identifiers are refused.
- **Cost:** none.
