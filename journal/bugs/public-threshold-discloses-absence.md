# At exactly `min_contributors`, a round's outcome shows whether one device uploads

- **Status:** open
- **Found by:** The model that [withheld the counts of every private study](count-discloses-absent-records.md), from the code.
- **Symptom:** A private study without criteria publishes from exactly `min_contributors`. A researcher who holds the other contributors at one below it learns whether the next patient's device uploads, and so whether it has a record. The stop for spent budgets has the same threshold.
- **Cause:** Only a study that has had criteria has a [secret threshold](../decisions/secret-threshold.md).
- **Why it stays:** That threshold needs up to twice the minimum. Existing studies without criteria may have a cohort or an enrollment below that, and would never publish again. A threshold that is secret only in a large enough cohort would be under the researcher's control.
- **Failed attempt:** `openRound` gave every private study a secret threshold. In `TestPrivateStudyPausesIfItsUpdatesAreZeros`, a study with 20 devices and a minimum of 20 then aborted each round until the test ended in round 82.
  The gain would be small: at that minimum, [the secret threshold](../decisions/secret-threshold.md#measurements) still lets the researcher guess right in 99.5% of cases.
- **Why no rule keeps such studies running:** Patients sign that no version has fewer than the minimum. With one fewer known contributors, any version therefore proves that the remaining device uploaded.
  The proof is rare only if a study with exactly the minimum almost never publishes.
- **Rejected:** A device without records could upload zeros. That spends its patient's budget on nothing, and training code that ends its process for some records would still withhold the upload.
- **Test:** `TestKnownBugDeviceWithoutRecordsIsAbsentFromAPrivateStudy`, an expected failure.
