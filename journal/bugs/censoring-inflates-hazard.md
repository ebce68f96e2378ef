# Censoring within an interval inflates its hazard

- **Status:** fixed, and never released
- **Found by:** an independent tester, which was a model, with `study simulate`.
- **Symptom:** With 10,000 patients, the intervals 30, 90 and 365 and a true one-year risk of 0.22, the model predicted 0.32 if follow-up ended between days 0 and 500, and 0.37 if between days 300 and 400.
  With complete follow-up it predicted 0.217. The pooled fit used the same targets, so a comparison showed nothing.
- **Cause:** A censored row did not count in its last interval, while a row with the same planned follow-up and an event did. The only test ended every follow-up at the end of an interval.
- **Fix:** The fraction that a censored row completed weights its loss in that interval. The two cases give 0.215 and 0.220.
  Counting the whole interval from its middle would be biased if most follow-up ends on one day. An evaluation has no weights, so it uses that rule.
- **Test:** `TestSurvivalModelPredictsTheRiskWhenFollowUpEndsWithinAnInterval`, whose hazard was 59% too high.
