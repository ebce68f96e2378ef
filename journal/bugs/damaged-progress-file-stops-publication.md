# One damaged bit in `models/progress.json` makes a replica refuse a study's models

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** After `cleaned_round` had changed from 11 to 91, the replica refused every candidate, but counted as recovered. With another replica stopped, no version was published in 75 s.
- **Cause:** The file has no checksum, and nothing compares `cleaned_round` with the ledger's last round.
- **Test:** `TestKnownBugFlippedBitInTheProgressFileRefusesOpenRounds`, an expected failure.
