# After a saturated link is free again, cohorts of short rounds stay small for 30 s

- **Status:** open
- **Found by:** a tester, a model.
- **Symptom:** With rounds of 5 s, cohorts of 200 were full only in the seventh or eighth round after a limit of 6 Mbit/s ended: 30, 30, 36, 65, 135, 175, 201. The manual promises three rounds.
- **Cause:** Only the plan grows by rounds. The rate of `linkControl` grows by 2.5% a second at first, and only while 90% of it is in use, which excludes the time between check-in windows. It ends after `episodeGap`, 30 s.
- **Attempt:** Twice the `increaseGain` and a `probeDelay` of 2 s shortened the test's recovery from 30 to 22.5 s, which is still too long.
  They raised the mean queueing delay in `TestHandshakesAloneDoNotFillANarrowLink` from 14, 16 and 4 ms to 22, 20 and 6 ms. Revocations wait in that queue, so the change was dropped.
- **Reverted fix:** Idle time counted toward `probeDelay`, and a limit 15% above the last congestion's doubled every second of use. The test's limit then recovered in 12.5 s.
  On real processes, a tester saw no faster recovery, and a cohort below 80% after the third free round in 4 of 5 runs, against 0 of 5. That was not traced.
  After the revert, two of two runs had no such cohort.
- **Test:** `TestKnownBugLinkLimitOutlastsThreeShortRounds`.
