# A probe with far fewer updates ended the cohort limit

- **Status:** fixed
- **Found by:** A rerun of the case of the [cohort limit](saturated-link-undetected-with-large-model.md), by a model. 1716145b has the same code, and showed it too.
- **Symptom:** At twice a link's capacity, 43 of 50 devices delivered, and the probe had 16 of 100. The limit ended, and a later round was aborted to start it again. One run published 3 of its last 6 rounds.
- **Cause:** A probe that published counted as overloaded only if its median update was late. The median covers only the updates that arrived, and a few can be early.
  For the same reason, a limited round that lost its latest updates seemed faster, and started another probe. The medians were not logged, so both are inferred from the code and the cohort sizes.
- **Fix:** A probe that loses most of its devices, a fifth of them to unfinished transfers, is overloaded at any median. An earlier median starts a probe only with at least as many updates as before the last one.
- **Test:** `TestProbeWithFewEarlyUpdatesKeepsTheLimit` and `TestEarlierMedianOfFewerUpdatesStartsNoProbe` fail without the fix. [The runs](../measurements/release-cases.md#the-saturated-link) have the figures.
- **Cost:** If the limit has shrunk since a failed probe, and training fills most of the round, the full cohort can take up to 16 rounds to return.
  A study that barely publishes still gets no limit, and each probe can still cost its round. So a run of the case can still have three aborted rounds in six.
