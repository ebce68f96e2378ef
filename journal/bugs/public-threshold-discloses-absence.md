# At exactly `min_contributors`, a round's outcome shows whether one device uploads

- **Status:** open
- **Found by:** The model that [withheld the counts of every private study](count-discloses-absent-records.md), from the code.
- **Symptom:** A private study without criteria publishes from exactly `min_contributors`. A researcher who holds the other contributors at one below it learns whether the next patient's device uploads, and so whether it has a record. The stop for spent budgets has the same threshold.
- **Cause:** Only a study that has had criteria has a [secret threshold](../decisions/secret-threshold.md).
- **Why it stays:** That threshold needs up to twice the minimum. Existing studies without criteria may have a cohort or an enrollment below that, and would never publish again. A threshold that is secret only in a large enough cohort would be under the researcher's control.
- **Test:** `TestKnownBugDeviceWithoutRecordsIsAbsentFromAPrivateStudy`, an expected failure.
