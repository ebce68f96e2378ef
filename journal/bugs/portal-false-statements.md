# The portal and the dashboard omit or misstate facts

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** See the table.
- **Cause:** Each page lacked the fact, or did not compare its message with the current audit.
- **Fix:** See the table.
- **Test:** The tests in the table pass. They were written with the fixes, and not run without them.
- **Cost:** Column labels lengthen the description, whose last lines they are.

| Symptom | Fix | Test |
| --- | --- | --- |
| Changed terms were not shown at signing | The dialog shows old and new values, and a rejection leads back to it | `TestPatientSeesWhatChangedSinceTheyReadOrSigned` |
| A reloaded invitation lost its code | The tab keeps it in `sessionStorage` | The same |
| The join dialog promised payment with a spent budget | It says "No further payment" | `TestPatientSeesSpentBudgetPerStudyAndInTotal` |
| "ε = 4 of 2" | The card says that the limit was lowered | The same |
| "You revoked consent for all studies" stayed above a later mandate | An outcome is shown only while the audit agrees | `TestRemovedDeviceIsNotSelectedInAnotherBrowser` |
| A lost closure was shown as a revocation | Lost events keep their kind | `TestLostAccountClosureIsShownAsOne` |
| Search hid matches | It ignores punctuation, and counts the other list's matches | `TestSearchIgnoresPunctuationAndCoversBothLists` |
| Criteria had raw column names in Vietnamese | The terms can have `column_labels` in each language | `TestCriteriaAppearInThePatientsLanguage` |
| The recovery file lacked the portal's address and the patient ID | It has both | `TestRecoveryCodeInEnrollmentFieldIsNeverSent` |
| No reason was given for not publishing | Diagnostics for offline devices, a restore and the disk reserve | `TestDashboardWithholdsCountsAndDownloadsTheFileOfModelGet`, and the tests of `internal/consent/diagnosis` |
| A FedAdam download differed from `model get` | Both use `train.ExportModel` | `TestDashboardWithholdsCountsAndDownloadsTheFileOfModelGet` |
