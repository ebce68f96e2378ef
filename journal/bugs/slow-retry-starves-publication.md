# A publication retry that outlasts the hold can be rejected again and again

- **Status:** open
- **Found by:** the developers, models, in [measurements of large models](../large-retries.md).
- **Symptom:** with a round trip of 400 ms between all servers, a retry takes 1.6 s. With five revocations of contributors per second, the round is aborted at its publication deadline.
- **Cause:** a revocation waits for at most 1 s, and a version must be durable before its `Publish`. So a retry of duration D is rejected if a contributor revokes in its first D − 1 s.
  The coordinator made that worse: it began a late hold only before staging, which left the whole collection unprotected.
- **Fix:** in part. After such a retry the coordinator renews the hold every 100 ms, while each write keeps its own deadline of at most 1 s. It makes up to 32 attempts before it stages a whole sum again.
  With 500,000 parameters, 2 Mbit/s between aggregators and two revocations per second, the median publication fell from 7.1 to 4.3 s, in one run of each.
  The rest needs a longer wait for revocations, or a version that is published before it is durable. Both would break a promise.
- **Test:** two cases of `TestLargeModelIsPublishedAtOneRevocationPerSecond` never publish without the renewal. `TestRenewedHoldDelaysNoRevocationBeyondOneSecond` checks the bound.
  `test/knownbugs/slow_retry_starves_publication.py` shows the rest.
- **Cost:** during such retries, each revocation of a contributor waits for up to 1 s. Each attempt now stages its model, so the round trip of 400 ms allowed 13 attempts in place of 24.
