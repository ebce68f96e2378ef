# The rolling upgrade under load does not pass every run

- **Status:** open
- **Found by:** `TestRollingUpgradeUnderLoad`.
- **Symptom:** From 116244a it selected 304 and 323 devices for a cohort of 300. From 1f132b5, on a shared machine with a load average of 60 or more, 6 of 8 runs passed, and none had a violation or too large a cohort. One missed the revocation p99 with 306 ms, while its generators lagged by 288 ms. In another, one of eight released devices had no turn for 20 s around the end of the upgrade, and then caught up. Two earlier runs at load averages of 110 to 350 had short cohorts and missed time limits.
- **Cause:** The excess was probably [a block of quota granted twice](../full-cohorts.md#a-block-of-quota-granted-twice) or [a quota bypass](../lead-bound.md#a-quota-bypass), both fixed. The gap of 20 s is unexplained.
- **Fix:** None for the gap.
- **Test:** That test, with `-released-binary`. It stays out of CI. Each released device must now be in a version within 15 s of the upgrade; the limit of 16 s after each other device had hidden such a gap.
- **Cost:** None.
