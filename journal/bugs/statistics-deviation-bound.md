# A private deviation exceeds what its range allows

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** values between 0 and 10 had a deviation above 5.
- **Cause:** the noisy variance was not bounded.
- **Fix:** `estimateMoments` applies the Bhatia-Davis bound.
- **Test:** `TestNoisyStatisticsArePossibleForTheirRange`. The case failed at 1f132b5.
  The test fails without the bounds in `estimateMoments`.
- **Cost:** none.
