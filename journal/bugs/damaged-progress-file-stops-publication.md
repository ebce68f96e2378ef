# One damaged bit in `models/progress.json` makes a replica refuse a study's models

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After `cleaned_round` had changed from 11 to 91, the replica refused every candidate, but counted as recovered. With another replica stopped, no version was published in 75 s.
- **Cause:** The file has no checksum, and nothing compares `cleaned_round` with the ledger's last round.
- **Fix:** The file begins with a checksum, which earlier releases ignore. A mismatch causes a rescan.
- **Test:** `TestFlippedBitInTheProgressFileRefusesNoRound` failed without the fix. The case passes.
- **Cost:** A file of an earlier release has no checksum, and is trusted at the first start, to avoid a rescan at each upgrade.
