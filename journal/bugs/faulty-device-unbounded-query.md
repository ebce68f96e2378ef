# One faulty device makes an evaluation arbitrarily wrong

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** with `privacy: none` and `--metric accuracy=0:1`, the accuracy was 10000.72. It is now 0.82.
- **Cause:** only private studies clamped a metric.
- **Fix:** both libraries clamp a metric to a range that the researcher wrote, and the result has its clamped share. Default ranges and statistics stay unclamped, because real values can exceed them. A modified library remains unbounded.
- **Test:** `TestClampedMetricStaysInItsRangeWithoutPrivacy`, which fails without the fix. Python has the same test.
- **Cost:** such a query needs `evaluation/2`, which devices of 1f132b5 skip. `--basic` does not clamp.
