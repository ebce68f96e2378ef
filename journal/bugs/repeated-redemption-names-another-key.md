# A repeated redemption was told that its code had been used with another key

- **Status:** fixed
- **Found by:** a tester (a model), with its own checker of a record. Release 1f132b5 has it too.
- **Symptom:** after a rotation of the patient's key, a copy of the successful `RedeemEnrollmentCode` got `already_exists`. The portal shows that as a possible theft of the code.
- **Cause:** a repetition was recognized only for the current key generation.
- **Fix:** it gets its original result for an earlier generation too. The key's next write gets `STALE_KEY_GENERATION`, as it does if the first reply arrives.
- **Test:** `TestRepeatedRedemptionGetsItsOriginalResultAfterARotation` failed without the fix.
- **Cost:** none.
