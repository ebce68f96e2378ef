# After a repeated `member add` and a downgrade, a single replica never served again

- **Status:** fixed
- **Found by:** a tester (a model) of [the earlier fix](member-add-blocks-upgraded-single-replica.md).
- **Symptom:** `member add` ran twice against an upgraded single voter at cluster version 2. After a downgrade and a second upgrade, the voter waited with `has served from another copy`.
- **Cause:** The replica cleared the stored incarnation only when the membership changed, which the repetition did not do. Release 1f132b5 then replaced that incarnation without a record.
- **Fix:** A serving replica clears a stored incarnation that is its own, every 250 ms and when it stops. A lower bound for all voters at cluster version 2 would have weakened the protection against a superseded original.
- **Test:** `TestServingReplicaClearsOnlyItsOwnStoredIncarnation` failed without the fix. The tester's script passes.
- **Cost:** Four reads of `members.json` per second. A replica that is killed within 250 ms of the command, and downgraded at its next start, still needs that file deleted.
