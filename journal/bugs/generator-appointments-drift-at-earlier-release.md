# The load generator's first appointments drifted against aggregators of 1716145b

- **Status:** fixed
- **Found by:** `TestRollingUpgradeUnderLoad/current_clients`, which failed three of three runs that kept their schedule: round 8 of study 1 selected 1,416 to 1,446 of 1,500 devices in its first half.
- **Cause:** The generator computes each device's first appointment, in place of a check-in. It assumed the period of cluster version 4, which adds 300 ms to a round of 4 s.
  Aggregators of 1716145b open a round every 4.01 s. So these appointments were 2 s late by round 8, and the history shows them arriving in the round's second half. The released generator has no such arrivals.
  A real device is not affected, because the aggregators give it its appointments.
- **Why it seemed intermittent:** Rounds 2 to 7 overlap the recovery windows of the upgrades, and from round 10 on the aggregators' own appointments prevail.
  Round 8 fits between two windows only if the replicas restart quickly. So the test failed on a fast machine, and passed on a slower one.
- **Wrong guess:** That a stall of the shared disk had delayed the round. The same round failed again without one.
- **Fix:** Against a cluster that was set up below version 4, the first appointments have no allowance. The test's limits, schedule, workload file and seed are unchanged.
  Another model checked the change, and found the test as strict. It then passed four of four runs. Round 8 filled in its first half in each, and lay outside the recovery windows in one.
- **Test:** `TestFirstAppointmentsWithoutAnAllowanceStayInTheFirstHalfOfConsecutiveRounds`, and the rolling upgrade.
- **Cost:** None. Runs against cluster version 4 have the same appointments.
