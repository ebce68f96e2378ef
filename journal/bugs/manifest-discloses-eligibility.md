# Manifests tell a researcher which patients are eligible

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** the gaps in a manifest gave 100 of 100 diagnoses.
- **Cause:** mandate indexes follow the order of signing, and the owner could read them.
- **Fix:** `internal/ledger/disclosure` gives indexes only to reviewers and auditors, and coarse counts to others.
- **Test:** `TestOnlyReviewersAndAuditorsLearnMandateIndexes`, whose version exhausts the budget as in the case, and `TestResearcherCannotGuessWhichRecruitsAreEligible`, which guessed 86, 89, 96 and 107 of 200 right. The case failed at 1f132b5. The case waits for version `max_contributions`, one beyond the new default limit. It passes with that `version_limit`, which `study create` now accepts with a notice: a refusal broke released study files, and 0 already allowed the same.
  Both tests fail if the study's owner receives manifests.
- **Cost:** scripts that need indexes need a reviewer's or an auditor's credential.
