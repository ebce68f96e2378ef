# A coordinator of 116244a blocked a new study

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** Beside two current aggregators, its study published 1 version in 60 s, and the others 18.
- **Cause:** The ledger rejects its publications, which lack `max_scale_exponent`. It kept the epoch, and retried forever.
- **Fix:** A replica that rejects such a publication reports that aggregator as declining coordination for 10 minutes, unless no other would coordinate. Its presence cannot identify it, because that can equal one of 1f132b5.
- **Test:** `TestOutdatedCoordinatorDeclinesWhileAnotherCanCoordinate` covers the rule, and fails without it. With processes, the study published 1 version in two runs without the fix, and 18 with it.
- **Cost:** One change of coordinator every 10 minutes, until the aggregator is upgraded.
