# A publication retry that outlasts the hold can be rejected again and again

- **Status:** fixed for distance. A link that cannot carry one retry within the hold is outside [P9](../../docs/reference/guarantees.md)
- **Found by:** the developers, models, in [measurements of large models](../decisions/large-retries.md).
- **Symptom:** with a round trip of 400 ms between all servers, a retry takes 1.6 s. With five revocations of contributors per second, the round is aborted at its publication deadline.
- **Cause:** a revocation waits for at most 1 s, and a version must be durable before its `Publish`. So a retry of duration D is rejected if a contributor revokes in its first D − 1 s.
  The coordinator made that worse: it began a late hold only before staging, which left the whole collection unprotected.
- **Fix:** the hold lasts up to eight round trips, and at most 4 s. On real processes at 400 ms, each of three rounds was then published, within 3.7 s.
  After a retry that is slower still, the coordinator renews the hold every 100 ms, while each write keeps its own deadline of at most one hold. It makes up to 32 attempts before it stages a whole sum again.
  With 500,000 parameters, 2 Mbit/s between aggregators and two revocations per second, the median publication fell from 7.1 to 4.3 s, in one run of each.
- **Test:** two cases of `TestLargeModelIsPublishedAtOneRevocationPerSecond` never publish without the renewal. `TestRenewedHoldDelaysNoRevocationBeyondOneSecond` checks the bound.
  With a hold of 1 s, `TestEveryRoundIsPublishedInAStormAtAnySupportedRoundTrip` fails at 350 and 500 ms.
- **Cost:** during such retries, each revocation of a contributor waits for up to one hold. Each attempt now stages its model, so the round trip of 400 ms allowed 13 attempts in place of 24.
