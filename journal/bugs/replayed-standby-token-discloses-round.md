# A replayed standby token discloses its study's round duration

- **Status:** open
- **Found by:** a review by a model.
- **Symptom:** An aggregator declined 63 offers of one token over 6.4 s, in rounds of 12 s, and no offer of a random token. The duration can identify a study.
- **Cause:** The token is in the clear in the ClientHello, and is valid for a quarter of a round around its appointment.
- **Fix:** None was built. Accepting a token once needs state that all aggregators share, and devices repeat a token in their retries. A fixed validity would still show when the round is full. An observer who has the token also sees the times of the check-ins, which is a documented limit.
- **Test:** Reproduced with processes, by offering a device's own token every 0.1 s. `test/knownbugs/replayed_standby_token_discloses_round.py` shows it.
- **Cost:** None.
