# A round that opened during an aggregator rotation had two ticket keys

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Its tickets got `bad_ticket` at another aggregator.
- **Cause:** Each aggregator chose one key per round, from its own view at its own time of adoption.
- **Fix:** All aggregators adopt a secret within 2 s, or stop admitting. Each therefore issues tickets with the old key for 2 s more, and accepts them in rounds that open within 4 s. Choosing the key by position does not suffice: the stream can bring a round before a heartbeat brings the earlier rotation.
- **Test:** `TestRoundThatOpensDuringARotationHasTicketsForAllAggregators`, which fails without the fix. `TestRotationKeepsOnlyTheTicketsOfTheOpenRound` now opens its next round after those 4 s.
- **Cost:** A stolen secret forges tickets for rounds that open in those 4 s. An upload still needs a covering mandate and the device's signature.
- **The case's set-up:** `/v2/check-in` is gone. A copy with a client of `/v3/session` passes. A first run at a load average above 100 had too few uploads to tell. The tests above replace the case, as checked by another tester, a model.
