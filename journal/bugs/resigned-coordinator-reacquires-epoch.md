# A partition between aggregators aborted every second long round

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With rounds above 15 s, an isolated aggregator regained its study after each round.
- **Cause:** A resignation ended after 15 s, whether or not the fault had.
- **Fix:** The candidates for a study are the aggregators with the fewest broken links, as long as the probes report them. With all links cut, the coordinator keeps the study and serves all its devices.
- **Test:** `TestRoundsPublishWithAnyLinksBetweenAggregatorsCut`, which outlasts a resignation, and fails without the fix.
- **Cost:** While one link among three aggregators is cut, the third coordinates all studies.
