# A linked participant in one study does not read its mandates when it starts

- **Status:** open. Its case fails on cluster version 4, and no fix was tried. The case's set-up now uses `Participant`, because `wrap_client` is removed.
- **Found by:** An independent tester, a model.
- **Symptom:** Go's `Run` returned `ErrNoMandate` under an active mandate. Python raised `BudgetExhaustedError` at each restart after the patient had signed a higher budget.
- **Cause:** Go schedules the first read only with `AllStudies`. Python reads only if no mandate is stored, and a spent one counts as stored.
- **Test:** `TestKnownBugLinkedParticipantOfOneStudyReadsNoMandateAtItsStart`, an expected failure, which covers Go.
