# After criteria are removed before the first round, counts are withheld but never estimated

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A query's result had the exact count 13, while its version had a count of 0 and no estimate. No eligibility is disclosed, because no round had criteria.
- **Cause:** `classifyStudy` considers all approved terms, and `openRound` sets `EstimatesCount` only from terms that a round had.
- **Fix:** [Every round of a private study estimates its count](count-discloses-absent-records.md), so the two rules agree. A version from before the upgrade still has no estimate.
- **Test:** `TestResearcherGetsNoExactCountWithoutEligibilityCriteria`.
