# After a rolling upgrade, a device got no turn for ten rounds

- **Status:** fixed
- **Found by:** `TestRollingUpgradeUnderLoad`.
- **Symptom:** In one of eight upgrades from 1f132b5, a released device had no turn for 20 s around the end. Without load, two of four upgrades had a device that waited seven rounds or more after the end, in a rotation of two.
- **Cause:** Aggregators of 1f132b5 count no turns and share no bookings with upgraded ones. Their patients therefore looked absent, and were owed up to four turns. After the upgrade, the others waited for them. The earlier cohorts of 304 and 323 for 300 were probably [a block of quota granted twice](../decisions/full-cohorts.md#a-block-of-quota-granted-twice) or [a quota bypass](../decisions/lead-bound.md#a-quota-bypass).
- **Fix:** While an aggregator of an earlier release is ready, absent patients stay at the level. In four upgrades without load, no device then waited more than four rounds after the end. During the upgrade, the two releases still compete for the cohort, and a device waited up to six rounds.
- **Test:** `TestNoDeviceWaitsForTurnsThatAnEarlierReleaseGaveToOthers` fails without the fix. CI runs `TestRollingUpgradeUnderLoad` from 1f132b5 as a step of its own, with every check except the p99 limits. It passed four runs at load averages of 54 to 100. A fifth, at 178, had short cohorts and missed time limits and fractions. It was not run on an idle machine.
- **Cost:** Turns that a device misses during an upgrade are not made up.
- **Later:** the code for aggregators of 1f132b5 and its unit test were deleted with [mirrors](../decisions/mirrors.md). A rolling upgrade now starts from 1716145b.
