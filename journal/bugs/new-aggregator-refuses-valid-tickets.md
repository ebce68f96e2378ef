# An aggregator that starts within 2 s of a rotation refuses valid uploads for good

- **Status:** fixed
- **Found by:** a tester, who was a model.
- **Symptom:** Valid uploads got `bad_ticket`, which devices do not retry, in 4 of 4 tries.
- **Cause:** An aggregator without the old key refused retryably only in rounds that opened before the rotation's record. The others issue tickets with that key for 2 s more, also in later rounds.
- **Fix:** It refuses retryably in every round that opens until 4 s after it learned of the rotation. That is the ledger time by which all others have stopped issuing such tickets.
- **Test:** `TestAggregatorThatStartsAfterARotationRefusesTicketsOfTheNextRoundRetryably`.
- **Cost:** In those rounds, a forged ticket gets `unavailable` too.
