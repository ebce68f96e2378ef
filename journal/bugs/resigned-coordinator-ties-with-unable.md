# After a partial partition, studies circulated among aggregators that could not reach most voters

- **Status:** fixed
- **Found by:** a tester, a model, who cut two of three aggregators off from everything but each other and one replica.
- **Symptom:** Rounds of 2 s had gaps of 14 to 22 s between versions.
- **Cause:** The only able coordinator resigned, because most ready aggregators did not answer. A resignation and the lack of a majority of voters set the same bit of the heartbeat, and the tie went to those with more peers.
- **Fix:** A resignation declines each study, which ranks above an aggregator that cannot coordinate at all.
- **Cost:** `status` shows a resigned aggregator as `ready`, with the studies that it declines, and no longer as `not_coordinating`.
- **Test:** `TestStudyStaysWithTheOnlyAggregatorThatReachesMostReplicas`, whose longest gap was 13.9 s before.
