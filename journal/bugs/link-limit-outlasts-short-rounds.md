# After a saturated link was free again, cohorts of short rounds stayed small for 30 s

- **Status:** fixed in the simulation, and not measured again on real processes
- **Found by:** a tester, a model.
- **Symptom:** With rounds of 5 s, cohorts of 200 were full only in the seventh or eighth round after a limit of 6 Mbit/s ended: 30, 30, 36, 65, 135, 175, 201. The manual promises three rounds.
- **Cause:** Only the plan grows by rounds. The rate of `linkControl` grew by 2.5% a second at first, and only while its moving average of the traffic was at 90% of it. That excluded the time between check-in windows, and the first second of each.
- **Fix:** Idle time counts toward `probeDelay`, and after that delay one sample at the limit suffices. A limit 15% above the last congestion's shows new capacity, and then doubles every second of use. The test's limit grows eightfold in 12.5 s, against 30 s.
- **Test:** `TestLinkLimitRecoversWithinThreeShortRounds` fails without the fix. `TestLinkLimitFollowsTheLinksCapacity` failed with 7 of 12 other seeds, and now with none.
- **Cost:** Over 13 seeds, the mean queueing delays of `TestHandshakesAloneDoNotFillANarrowLink` rose from 12, 12 and 5 ms to 15, 13 and 5 ms. Revocations wait in that queue.
- **Failed attempt:** Twice the `increaseGain` and a `probeDelay` of 2 s gave 22.5 s, with delays of 22, 20 and 6 ms.
