# An amendment before a study's first approval broke the list of all studies

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** After `study create`, `study amend` and `study approve` of a private study, every replica answered `ListStudies` with "replica failed internally", also after a restart.
- **Cause:** Terms get a row when they take effect. An amendment of an unapproved study has version 2, so version 1 never gets one. `ListTerms` required it, and the disclosure filter calls that for every private study.
- **Fix:** `ListTerms` begins at version 2 if version 1 was never in effect. No other gap is possible, because each amendment has the version after the current one. The other readers of terms start from a grant, which follows the first approval.
- **Test:** `TestStudyAmendedBeforeItsFirstApprovalIsReadable` failed without the fix. Every random history of the state machine's property tests now ends with all reads of package `reader`. They had compared only audits and the consent stream.
- **Cost:** None. The stored state is unchanged, so affected ledgers work again after the upgrade.
