# Aggregators of both releases publish a biased clipped share

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** 0.74 ± 0.02 where every update was clipped.
- **Cause:** only new aggregators centered the clipping indicators in their sums.
- **Fix:** sums keep the uploaded indicators, and a reply has the centering in `indicator_shift`. The coordinator applies it only if every aggregator sent one. A cluster version cannot gate this, because it describes only replicas.
- **Test:** `TestSumKeepsTheUploadedClippingIndicators` and `TestClippedShareIsUnbiasedWithAggregatorsOfEitherRelease`.
  The second fails if the coordinator centers the sum although a reply lacks `indicator_shift`. The first fails if a reply has none.
- **Cost:** until all aggregators are upgraded, zeros count as half clipped, as in 1f132b5. With a target other than 0.5, a compact update is decoded once more.
