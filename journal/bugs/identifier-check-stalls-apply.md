# Checking the fields of large grants stalled the replicas

- **Status:** fixed
- **Found by:** `TestRejectedWritesDoNotDelayAGrantOfTheCurrentKey`, which timed out under the race detector on a starved machine.
- **Symptom:** The test took 25 s and 52 CPU seconds under the detector. With a sixth of a core, six of six runs had not ended after 200 s.
- **Cause:** Every replica matched each field of each grant against a regular expression, in its apply loop. The test sends 2,000 grants with 64 fields of 64 characters.
- **Wrong guess:** That the set-up's single attempts were the main cause. Without the detector, 116 of the package's 117 tests passed with stalls of 2 s, this one too. The set-up now retries all the same.
- **Fix:** A loop over the bytes. The test takes 4.1 s under the detector, in one run.
- **Test:** `TestIsIdentifierEqualsItsRegularExpression` shows that the same names are accepted. No test bounds the time.
- **Cost:** None.
