# With few devices and a large model, a saturated link was never detected, and the study never published

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** with downloads of twice the link's capacity, none of the last 6 of 12 rounds published. A later tester, also a model, saw the same with uploads.
- **Cause:** only handshakes measured congestion, and there were too few. All transfers share the link, so all were late. Late downloads also continued into later rounds.
- **Fix:** the coordinator limits the quota of a study after one of its rounds had too few updates, and a fifth of its devices had a late download or an incomplete upload.
  It halves the cohort down to 1.25 times `min_contributors`, and raises it by the slack of the median update. If the smallest cohort fails too, the limit ends, and the next
  needs twice as many failed rounds, up to 8. An aggregator resets a download that outlasts its round.
  - At first one late device of five sufficed, which limited sparse studies in the promise check. A limit now needs four.
  - At first unacknowledged bytes marked a download as late. A dropout resets its connection before the last acknowledgement, so dropouts limited a study on an idle link,
    and `TestNoDeviceGetsMoreThanTwoTurnsAhead` failed. Only unsent bytes count now.
  - At first the limit [truncated queries](stale-cohort-limit-truncates-query.md) and [outlasted an outage](cohort-limit-outlasts-outage.md). The table below predates those fixes.
  - An earlier fix was undone: 720cd69 and 844e871 refused devices of all studies while the pending downloads seemed too large for the remaining time. That took devices' own
    slow links for the shared one, and cut another study from 100 to 18 devices on an idle link.
- **Test:** `TestCohortShrinksToASaturatedLinkAndRecovers` and `TestDownloadIsResetWhenItsRoundCloses` fail without the fix.
  `TestDropoutsAndSlowDevicesOfAPublishingStudyShrinkNoCohort` and `TestLimitThatDoesNotHelpIsRemovedAndRarelyRetried` have the opposite triggers.
- **Cost:** each halving costs a round, again after a change of the coordinator. The limit rises by at least 2% per round, so an occasional round is lost to that probe.
  A study that misses its minimum because of its devices' own links loses a few more rounds to the trial. A study that still publishes keeps its cohort, even if it loses most devices.

Real processes, one run each: rounds of 10 s, 299,013 parameters, `cohort_size: 100` and `min_contributors: 20`.

| Condition | First rounds, accepted of selected | Published |
| --- | --- | --- |
| Downloads of 3 times the capacity, until round 12 | 4/100, 4/50, 25/25, 25/25; round 13 had 100/100 | 12 of 14 |
| The same throughout, and all patients fit in the cohort | 8/100, 7/50, 25/25, 23/25 | 14 of 16 |
| Twice the capacity, 30% dropout | 3/100, 7/50, 16/25, 22/33 | 11 of 14 |
| Two studies of 1.5 times the capacity each | 1/100, 7/50, 25/25, 22/25 | 11 and 12 of 14 |
| Uploads through 8 Mbit/s, before the fix | 8/100, 8/100, 7/100, 7/100 | 0 of 8 |
| Uploads through 8 Mbit/s | 8/100, 16/50, 25/25, 25/25 | 12 of 14 |
| An idle link, with 78% of the connections at 300 kbit/s | 18/100, 7/50, 5/25, and full cohorts from then on | 8 of 14 |
| A second study on that link | 100/100 in every round | 14 of 14 |
