# A linked participant in one study did not read its mandates when it started

- **Status:** fixed. The case's set-up uses `Participant`, because `wrap_client` is removed.
- **Found by:** An independent tester, a model.
- **Symptom:** Go's `Run` returned `ErrNoMandate` under an active mandate. Python raised `BudgetExhaustedError` at each restart after the patient had signed a higher budget.
- **Cause:** Go scheduled the first read only with `AllStudies`, and returned the reason to stop before any due read. Python read only if no mandate was stored, and a spent one counts as stored.
- **Fix:** `Run` and `run_rounds` of a linked device always start a read, and any session finishes a due read before it stops. Go's first session without a mandate begins the linking period, as Python's does.
- **Test:** `TestParticipantOfOneStudyReadsANewGrantAtTheStartOfRun`, `TestSessionOfOneStudyReadsDueMandatesBeforeItStops` and `test_restarted_participant_reads_the_grant_that_replaced_a_spent_one`.
- **Cost:** One read at each start, which delays no check-in. If it fails, the stored mandates decide.
