# A round got no more devices if its coordinator stopped just after opening it

- **Status:** fixed
- **Found by:** the developers, who are models.
- **Symptom:** If the coordinator stopped before its first push of quota, its successor refused devices for 10 s, and then counted the cohort as full.
- **Cause:** No aggregator knew a limit, so the successor assumed that the whole cohort had been granted.
- **Fix:** If most aggregators answer, have lost no state and know no limit, the opener can have selected only briefly. The successor reserves 1 s divided by the round's duration of the cohort, at most one aggregator's share, and grants the rest. With two aggregators the old behavior remains. If the reserve is too small, collection still limits the version to 101% of the cohort.
- **Test:** `TestRoundFillsIfItsOpenerStopsBeforeItReportsAnyQuota` failed without the fix. It was not run on real processes.
- **Cost:** That round lacks the reserve: 3% of a round of 30 s.
