# A private interval of a category with few events excludes the truth

- **Status:** partly fixed
- **Found by:** A model, which tested [separation](separated-fit-converges.md) with privacy.
- **Symptom:** With 10,000 patients, a category of 10% with a log odds ratio of -4 had -3.1 ± 0.56. Of 28 converged fits, 4 covered the truth.
- **Cause:** Training shrinks such a coefficient. The step is linear in the category's events, but the coefficient diverges as they reach 0.
- **Fix:** If the start's log ratio exceeds 1.5 in size, `widenStrongCategory` converts the outer bound from events. If that bound has no events, or only events, the coefficient gets a dash and a note.
- **Test:** `TestPrivateIntervalOfAStrongCategoryIsWithheldOrCoversTheTruth`.
- **Cost:** More dashes: 11 of 30 for a log odds ratio of -2 among 3,000 patients, whose intervals had covered 27 times.
- **Remains:** The few intervals that noise lets through cover less often: 1 of 3 in 96 fits at -5.
- **Expected failure:** `TestKnownBugPrivateIntervalsThatNoiseLetsThroughOftenMissTheTruth`. At -4, 3 of 60 fits have an interval, and 2 of those miss the truth.
