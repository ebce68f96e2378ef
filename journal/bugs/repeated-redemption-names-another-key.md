# A repeated redemption was told that its code had been used with another key

- **Status:** fixed
- **Found by:** a tester (a model), with its own checker of a record. Release 1f132b5 has it too.
- **Symptom:** after a rotation of the patient's key, a copy of the successful `RedeemEnrollmentCode` got `already_exists`. The portal shows that as a possible theft of the code.
- **Cause:** a repetition was recognized only for the current key generation.
- **Fix:** a repetition for an earlier generation gets `STALE_KEY_GENERATION`. The first attempt returned the original result. A second tester showed that the portal then stored the stale generation, and discarded the result of a replacement code, in 5 of 5 runs at 1.2 to 1.7 s per call.
- **Test:** `TestRepeatedRedemptionNamesTheRotationOfItsKey` failed without the fix.
- **Cost:** none.
