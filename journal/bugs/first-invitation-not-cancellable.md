# A first enrollment code cannot be cancelled

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** `patient invite --patient` and `patient close` failed with `not_found`, and the code stayed valid.
- **Cause:** The ledger stores nothing until a code is used.
- **Fix:** Both commands first enroll the ID with the disabled key. Doing that for any unknown ID would report success for the mistyped ID of a lost phone. So an invited patient's ID ends with a checksum, and only such an ID is enrolled. Codes that 1f132b5 issued cannot be cancelled so, and expire within 30 days.
- **Test:** `TestFirstInvitationCanBeCancelledButAMistypedIDIsRefused`.
  It fails if `ReservePatientID` enrolls nothing.
- **Cost:** Such an ID has 104 random bits instead of 128.
