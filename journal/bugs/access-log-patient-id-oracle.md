# An operator reads patient IDs out of the access log, and no entry records it

- **Status:** fixed
- **Found by:** the independent tester of auditing and access, a model.
- **Symptom:** with a page token inside a line and text in `reader`, `damaged_line_count` told whether the line contains that text. 1,638 calls gave 3 of 3 patient IDs, and left no entry.
- **Cause:** `addLine` searched the raw line for every filter before parsing it. `ListAccesses` logged only pages with entries.
- **Fix:** only the patient filter, which needs an auditor, is searched in the raw line. The other filters see parsed fields alone, so neither a count nor the response time depends on a patient ID. Every page is logged.
- **Test:** `TestFiltersRevealNothingOfAPatientID`, `TestSearchOfTheAccessLogWithoutAMatchIsLogged`. Both fail without the fix.
- **Cost:** a search by reader or resource parses every line (not measured). An empty page adds an entry.
