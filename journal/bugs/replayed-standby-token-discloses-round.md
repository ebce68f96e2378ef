# A replayed standby token discloses its study's round duration

- **Status:** open
- **Found by:** a review by a model.
- **Symptom:** An aggregator declined 63 offers of one token over 6.4 s, in rounds of 12 s, and no offer of a random token. The duration can identify a study.
- **Cause:** The token is in the clear in the ClientHello. It was valid any number of times, for a quarter of a round around its appointment.
- **Fix:** Partial. Each aggregator accepts a standby token once, within 7.5 s of its appointment in every study, and otherwise treats it as random bytes. One replay at each other aggregator still shows whether the round needs standby at that time. The token of a turn is unchanged, so its replays show the duration while a link is congested, the only time at which it is declined. A fixed 7.5 s for it was undone: it extended the replays in short rounds, which failed `TestOnlyACongestedLinkDeclinesADeviceAtItsTurn`. Accepting it once was not tried, because retries on a congested link would lose their priority.
- **Test:** `TestReplayedStandbyTokenIsTreatedAsRandomBytes`, which fails without the fix, and `TestStandbyTokenValidityIsIndependentOfTheRoundDuration`. `TestKnownBugTurnTokenValidityDependsOnTheRoundDuration` shows the open part.
- **Cost:** An aggregator keeps a map entry for each standby token until it expires. A standby device that is over 7.5 s late, or retries, costs a full handshake.
