# Privacy noise failed a statistics test in about one run of 1,000

- **Status:** fixed
- **Found by:** a model that reviewed the tests.
- **Symptom:** `TestStudyWithoutASampleRunsFromStatisticsToEvaluation` lacked an estimate, or had one beyond three margins.
- **Cause:** The test required more than is promised. A ratio is withheld if its noisy record count is not significant, and the test has about 32 records.
  In 500,000 simulated draws for each of its five queries, 434 withheld a ratio and 47 put the deviation beyond three margins. No simulated figure missed its 95% margin in more than 5.01% of the draws.
- **Fix:** The private case runs on a benchmark cluster, and subtracts each round's noise by its stored seed. The remainder must be within half a margin of the pooled value, and within three margins with the noise of a fixed seed.
  The printed estimates must be those of the published sums, and the model's mean that of the standardization.
- **Test:** With aggregators patched to draw a seed that withholds the mean, the old test failed and the new one passed. Both failed if the standardization read held-out records, if it was not applied, and with a third of the margins.
  Only the new one failed if devices sent 90% of their values.
- **Cost:** The product is unchanged. A benchmark cluster skips the utility check of `study create`, so the test calls it directly. `TestPrivateStudyStandardizesBeforeItTrains` keeps an ordinary cluster and random noise, which failed its comparison in 0 of 500,000 simulated draws.
