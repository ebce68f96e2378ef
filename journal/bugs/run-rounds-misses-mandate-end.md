# A participant never learns that its mandate ended elsewhere

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** `run_rounds` logged `not_covered` forever, and so did Go's `Run`.
- **Cause:** Participants read only their own files, and learned an expiry only from an assignment.
- **Fix:** They ask the ledger after 4, 16, 64 and so on refusals in a row, and in a pause from the 16th. A first attempt asked after the first refusal, and an existing test that counts the reads failed: a new mandate is refused until the next round.
- **Test:** `test_participant_learns_from_the_ledger_that_its_mandate_has_ended`, which fails without the fix, and `TestParticipantLearnsThatItsMandateEndedElsewhere`.
- **Cost:** One read of the ledger for each ended mandate, after which its check-ins stop.
