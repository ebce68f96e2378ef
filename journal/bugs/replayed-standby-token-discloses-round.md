# A replayed standby token discloses its study's round duration

- **Status:** fixed
- **Found by:** a review by a model.
- **Symptom:** An aggregator declined 63 offers of one token over 6.4 s, in rounds of 12 s, and no offer of a random token. The duration can identify a study.
- **Cause:** The token is in the clear in the ClientHello. It was valid any number of times, for a quarter of a round around its appointment.
- **Fix:** Each aggregator accepts any token once, and otherwise treats it as random bytes. Its validity is the same in every study: 7.5 s around a standby appointment, and 20 s around a turn. One replay at each other aggregator still shows whether that would decline the device then, which is one bit each.
- **What failed:** A fixed 7.5 s for a turn's token, without the single use, extended the replays in short rounds.
- **Test:** `TestReplayedStandbyTokenIsTreatedAsRandomBytes` and `TestReplayedTurnTokenIsTreatedAsRandomBytes`. The function that computes the expiry no longer takes a round duration.
- **Cost:** An aggregator keeps a map entry for each token until it expires. A device that is late, or retries at the same aggregator, is treated like one without a token: it costs a full handshake, and has no priority on a congested link. The effect on a congested benchmark was not measured.
