# The default private model's slopes are 5% too small for an outcome of 0.5%

- **Status:** the bias is fixed, but the noise leaves no margin to the target
- **Found by:** An independent tester, a model.
- **Symptom:** With 20,000 patients and five features, the slope against the pooled fit was within 0.85 to 1.15 for 84 of 100 seeds, against a target of 18 in 20. Its mean was 0.954.
- **Cause:** The 26 training versions did not converge.
- **Fix:** Above a signal level of 5, a linear classifier's rate grows twice as fast, which is 28% more at 20,000 patients. The same seeds give a mean of 0.985, and 90 of 100: 19, 19, 17, 18 and 17 in five sets of 20.
- **Failed attempts:** In a floating-point copy, a lower `tau`, a rate 60% higher, and another `max_input_norm` did not raise the share within the band further.
  A second copy searched 150 settings of the rate, `tau`, `beta2` and `max_input_norm` on 200 seeds. The best had a root mean squared error of 0.071, against 0.077 for about the present ones, so none was adopted.
  By arithmetic, the noise of 26 rounds alone gives about 0.045, if all of them were at the optimum. About half are spent on reaching it.
- **Test:** `TestDefaultSlopesOfARareOutcomeConverge`, which gives 0.966 without the fix and 0.985 with it.
- **Cost:** The slope's deviation rose from 0.078 to 0.088.
- **Expected failure:** `TestKnownBugNoisePutsTheSlopesOfARareOutcomeOver15PercentOff`, with one seed whose slope is 0.77.
