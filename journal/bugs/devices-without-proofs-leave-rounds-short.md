# Devices without appointment proofs left rounds short

- **Status:** fixed
- **Found by:** the cohort simulation, which was then changed to send proofs.
- **Symptom:** Without proofs, that test failed 10 times in 10 runs of three cohort sizes. One round had 132 of 150 devices.
- **Cause:** A turn beyond the usual lead required the proof. A polling device can send its proof, so that limited only honest clients.
- **Fix:** The requirement is removed. In 40 seeds, the same number of rounds exceeded the lead bound with and without it. Keeping it only after an outage still failed 4 of 10 runs.
- **Test:** `TestEveryCohortFillsInTheFirstHalfOfItsRound` runs with and without proofs. `TestCheckInBeyondTheBoundNeedsTheLatestRoundButNoProof` asserted the requirement, and now asserts its absence.
  Both fail if a turn beyond the bound requires the proof.
- **Cost:** None measured.
